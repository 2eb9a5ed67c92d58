"""Reading a file that another program may still be writing."""

from __future__ import annotations

import hashlib
import io
import os
import stat
from collections.abc import Callable, Iterator
from typing import BinaryIO

from ._errors import BadInput
from ._native import is_still_written, may_be_remote, read_fresh

_READ_BYTES = 8 << 20

# A file's device, inode, size and time.
_Stamp = tuple[int, int, int, int]


def read_steadily(source: BinaryIO) -> Iterator[bytes]:
    """Gives the rest of `source`, and then raises if it is a plain file that is not finished."""
    stamp = _stamp(source)
    if stamp is None:
        yield from iter(lambda: source.read(_READ_BYTES), b"")
        return
    descriptor = source.fileno()
    start = source.tell() if source.seekable() else None
    is_bare = _is_bare(source)

    def read() -> bytes:
        if not is_bare:
            return source.read(_READ_BYTES)
        data = read_fresh(descriptor, source.tell())
        source.seek(len(data), os.SEEK_CUR)
        return data

    # Any other object reads through this machine's cache, which is compared with the file's server.
    cached = None
    if not is_bare and may_be_remote(descriptor):
        cached = _digest(lambda offset: os.pread(descriptor, _READ_BYTES, offset), stamp[2])
    first, second = hashlib.sha256(), hashlib.sha256()
    for data in iter(read, b""):
        first.update(data)
        yield data
    # First, or a writer could add its end and close the file between the two checks.
    is_open = is_still_written(descriptor, 0.0)
    # A write through a memory map need not change the file's time, so it is read again.
    if start is not None:
        end = source.tell()
        source.seek(start)
        while source.tell() <= end and (data := read()):
            second.update(data)
    if _stamp(source) != stamp or (start is not None and first.digest() != second.digest()):
        raise BadInput("the file changed while it was read; upload it when it is finished")
    if cached and cached != _digest(lambda offset: read_fresh(descriptor, offset), stamp[2]):
        raise BadInput("the file changed after this machine cached it; upload it by its path")
    if is_open:
        raise BadInput("the file is open for writing; close it, or upload the object that wrote it")


def _is_bare(source: object) -> bool:
    """Whether it gives its descriptor's bytes as they are, as a `GzipFile` does not."""
    if type(source) in (io.BufferedReader, io.BufferedRandom):
        source = getattr(source, "raw", None)
    return type(source) is io.FileIO and source.readable() and source.seekable()


def _digest(read_at: Callable[[int], bytes], size: int) -> bytes:
    digest, offset = hashlib.sha256(), 0
    while offset < size and (data := read_at(offset)):
        digest.update(data)
        offset += len(data)
    return digest.digest()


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
