"""Reading the source of an upload, which another program may still be writing."""

from __future__ import annotations

import hashlib
import io
import os
import stat
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import BinaryIO

from ._errors import BadInput, Transient
from ._native import is_still_written, may_be_remote, read_fresh

_READ_BYTES = 8 << 20

# A file's device, inode, size and time.
_Stamp = tuple[int, int, int, int]
# The sources that a failed upload has read from, and could not rewind.
_spent = weakref.WeakSet[object]()


@contextmanager
def borrowed(source: BinaryIO) -> Iterator[Iterator[bytes]]:
    """Gives the rest of `source`. After a failure, the same call stores the same bytes or none."""
    if any(it is source for it in _spent.copy()):
        raise _cannot_rewind()
    start, is_touched = _position(source), False

    def pieces() -> Iterator[bytes]:
        nonlocal is_touched
        is_touched, is_empty = True, True
        for data in read_steadily(source):
            is_empty = False
            yield data
        if start and is_empty:
            raise BadInput("the source stands at its end; rewind it with `seek(0)`")

    try:
        yield pieces()
    except BaseException as error:
        if is_touched and not _rewind(source, start):
            try:
                _spent.add(source)
            except TypeError:
                if isinstance(error, Transient):
                    raise _cannot_rewind() from error
        raise


def _position(source: BinaryIO) -> int | None:
    with suppress(AttributeError, OSError):
        return source.tell()
    return None


def _rewind(source: BinaryIO, start: int | None) -> bool:
    with suppress(Exception):
        if start is not None:
            source.seek(start)
            return source.tell() == start
    return False


def _cannot_rewind() -> BadInput:
    return BadInput("a failed upload has read from this source, which cannot seek; open it anew")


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
        words = "close it, or rewind and upload the object that wrote it"
        raise BadInput(f"the file is open for writing; {words}")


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
