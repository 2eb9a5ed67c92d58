"""Reading a file that another program may still be writing."""

from __future__ import annotations

import hashlib
import os
import stat
from collections.abc import Iterator
from typing import BinaryIO

from ._errors import BadInput
from ._native import is_still_written

_READ_BYTES = 8 << 20

# A file's device, inode, size and time.
_Stamp = tuple[int, int, int, int]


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
    # First, or a writer could add its end and close the file between the two checks.
    is_open = is_still_written(source.fileno())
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


def _stamp(source: BinaryIO) -> _Stamp | None:
    """The stamp of the plain file that `source` reads, if there is one."""
    try:
        descriptor, is_writable = source.fileno(), source.writable()
    except (AttributeError, OSError):
        return None
    if is_writable:
        # What the caller wrote last may still be in a buffer, and is no change.
        source.flush()
    status = os.fstat(descriptor)
    stamp = (status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns)
    return stamp if stat.S_ISREG(status.st_mode) else None
