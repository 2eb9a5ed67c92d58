"""Reading a file that another program may still be writing."""

from __future__ import annotations

import contextlib
import hashlib
import os
import stat
import time
from collections.abc import Iterator
from typing import BinaryIO

from ._errors import BadInput
from ._native import is_still_written, needs_watching

_READ_BYTES = 8 << 20
_MAX_LOOKS = 250_000

# A file's device, inode, size and time.
_Stamp = tuple[int, int, int, int]
# When files that may be uploaded next were first seen with these stamps, by the monotonic clock.
_looks: dict[_Stamp, int] = {}


def read_steadily(source: BinaryIO) -> Iterator[bytes]:
    """Gives the rest of `source`, and then raises if it is a plain file that is not finished."""
    pieces = iter(lambda: source.read(_READ_BYTES), b"")
    stamp = _stamp(source)
    if stamp is None:
        yield from pieces
        return
    start = source.tell() if source.seekable() else None
    first, second = hashlib.sha256(), hashlib.sha256()
    for data in pieces:
        first.update(data)
        yield data
    # Only now has its end been seen.
    first_look = _looks.pop(stamp, time.monotonic_ns())
    _look_beside(source.fileno(), first_look)
    # If the file is refused, the next try must watch it anew.
    _looks.pop(stamp, None)
    # First, or a writer could add its end and close the file between the two checks.
    is_open = is_still_written(source.fileno(), time.monotonic_ns() - first_look)
    # A write through a memory map need not change the file's time, so it is read again.
    if start is not None:
        end = source.tell()
        source.seek(start)
        while source.tell() <= end and (data := source.read(_READ_BYTES)):
            second.update(data)
    if _stamp(source) != stamp or (start is not None and first.digest() != second.digest()):
        raise BadInput("the file changed while it was read; upload it when it is finished")
    if is_open:
        raise BadInput("the file is open for writing; close it, or upload the object that wrote it")


def _look_beside(descriptor: int, first_look: int) -> None:
    """Spends the wait for an unseen writer on the folder's other files, which thus share it."""

    def must_wait() -> bool:
        return needs_watching(descriptor, time.monotonic_ns() - first_look)

    if not must_wait():
        return
    if len(_looks) >= _MAX_LOOKS:
        _looks.clear()
    seen = {inode for _, inode, _, _ in list(_looks)}
    with contextlib.suppress(OSError):
        folder = os.path.dirname(os.readlink(f"/proc/self/fd/{descriptor}"))
        with os.scandir(folder) as entries:
            # A folder may take several waits, so those that were not seen yet come first.
            later = []
            for entry in entries:
                if entry.inode() in seen:
                    later.append(entry)
                elif len(_looks) < _MAX_LOOKS and must_wait():
                    _look_at(entry)
                else:
                    return
        for entry in later:
            if len(_looks) < _MAX_LOOKS and must_wait():
                _look_at(entry)


def _look_at(entry: os.DirEntry[str]) -> None:
    with contextlib.suppress(OSError):
        if stamp := _stamp_of(entry.stat(follow_symlinks=False)):
            _looks.setdefault(stamp, time.monotonic_ns())


def _stamp(source: BinaryIO) -> _Stamp | None:
    """The stamp of the plain file that `source` reads, if there is one."""
    try:
        descriptor, is_writable = source.fileno(), source.writable()
    except (AttributeError, OSError):
        return None
    if is_writable:
        # What the caller wrote last may still be in a buffer, and is no change.
        source.flush()
    return _stamp_of(os.fstat(descriptor))


def _stamp_of(status: os.stat_result) -> _Stamp | None:
    stamp = (status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns)
    return stamp if stat.S_ISREG(status.st_mode) else None
