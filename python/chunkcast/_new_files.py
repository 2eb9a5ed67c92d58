"""The files that fsspec opens for writing.

Half a file would hold its name for ever. So a file is committed only by a deliberate `close`, after
writes that all returned. Any other `close` raises.
"""

from __future__ import annotations

import functools
import inspect
import io
import os
import sys
import tempfile
import threading
import warnings
from collections.abc import Callable, Iterable
from contextlib import nullcontext, suppress
from types import FrameType
from typing import Any, Protocol, TypeVar, cast

from ._errors import BadInput, Closed
from ._native import Spoiling
from ._one_hdf5_file import OneHdf5File
from ._values import snapshot

_BUFFER_BYTES = 64 << 10
_COPY_BYTES = 4 << 20
# Of a header that no checksum covers, without a name and with one. The time comes next.
_GZIP_STARTS = b"\x1f\x8b\x08\x00", b"\x1f\x8b\x08\x08"
_Method = TypeVar("_Method", bound=Callable[..., Any])


class Target(Protocol):
    """Where a new file's bytes go. Closing `raw` commits nothing."""

    @property
    def raw(self) -> io.RawIOBase: ...

    def commit(self) -> None: ...

    def discard(self, *, is_known: bool) -> None:
        """The loss `is_known` if an exception tells the program of it."""


def _locked(method: _Method) -> _Method:
    """Threads may share a file, as they may one of Python's own."""

    @functools.wraps(method)
    def call(file: NewFile, *arguments: Any, **options: Any) -> Any:
        # The thread that held the lock at a fork is not in the child.
        with file._lock if file._process == os.getpid() else nullcontext():
            return method(file, *arguments, **options)

    return cast(_Method, call)


def _frames(*names: str) -> list[FrameType]:
    """Those of the running functions with these names."""
    frames: list[FrameType] = []
    frame: FrameType | None = sys._getframe(1)
    while frame:
        if frame.f_code.co_name in names:
            frames.append(frame)
        frame = frame.f_back
    return frames


def _pending_error() -> BaseException | None:
    """The exception that is being handled, or else one that a running `__exit__` was given.

    An `ExitStack` has left its own `except` clause by the time that it tells the next context.
    """
    if (error := sys.exc_info()[1]) is not None:
        return error
    for frame in _frames("__exit__", "__aexit__"):
        names, rest, _, values = inspect.getargvalues(frame)
        more = values.get(rest or "")
        for value in (*map(values.get, names), *(more if isinstance(more, tuple) else ())):
            if isinstance(value, BaseException):
                return value
    return None


class NewFile(OneHdf5File, io.BufferedIOBase):
    """A binary file that commits its target if it is closed whole."""

    # For `__del__`, if Ctrl-C ends `__init__`.
    _has_ended, _has_failed, _owes_an_error = True, False, False
    _is_refusing_a_type = _is_getting_our_wrapper = False
    # Once it is given up, its wrapper or codec may still have to empty itself into it.
    _is_a_sink = False

    def __init__(self, path: str, mode: str, target: Target) -> None:
        self.path, self.mode, self._target, self._raw = path, mode, target, target.raw
        # Python's own buffers would be flushed a second time, by a forked child's exit.
        self._buffer, self._lock = bytearray(), threading.RLock()
        self._errno: int | None = None
        self._process, self._error_at_opening = os.getpid(), _pending_error()
        self._is_a_finalizers = bool(_frames("__del__"))
        self._error_at_flush: BaseException | None = None
        self._has_ended = False

    @property
    def closed(self) -> bool:
        # A wrapper does not close a file that says it is closed, and would hide the error.
        return self._has_ended and not (self._owes_an_error or self._is_a_sink)

    @property
    def _is_spoiled(self) -> bool:
        return self._has_failed

    @_is_spoiled.setter
    def _is_spoiled(self, has_raised: bool) -> None:
        self._has_failed |= has_raised and not self._is_refusing_a_type
        self._is_refusing_a_type = False

    def readable(self) -> bool:
        return self._raw.readable()

    def writable(self) -> bool:
        return True

    @_locked
    def seekable(self) -> bool:
        """An empty file must say yes, or a text wrapper would leave out the byte order mark."""
        if self._raw.seekable() or self._is_getting_our_wrapper:
            return True
        if self.tell() == 0 and not self._has_ended:
            staged = _Staged(self._target)
            self._target, self._raw = staged, staged.raw
        return self._raw.seekable()

    @_locked
    def tell(self) -> int:
        return self._raw.tell() + len(self._buffer)

    @Spoiling
    @_locked
    def write(self, data: Any) -> int:
        if self._is_a_sink:
            return memoryview(data).nbytes
        if self._has_ended:
            raise ValueError("write to closed file")
        try:
            data = snapshot(data)
        except TypeError:
            # No byte was offered. NumPy tries a `str` to learn whether a file is binary.
            self._is_refusing_a_type = True
            raise
        if len(self._buffer) + len(data) < _BUFFER_BYTES:
            self._buffer += data
        else:
            self._drain()
            self._write_all(data)
        return len(data)

    @Spoiling
    def writelines(self, lines: Iterable[Any]) -> None:
        super().writelines(lines)

    @Spoiling
    @_locked
    def flush(self) -> None:
        self._error_at_flush = _pending_error()
        if not self._is_a_sink:
            self._drain()

    @Spoiling
    def _drain(self) -> None:
        if self._process != os.getpid():
            raise Closed("open files do not survive fork; open them in each process")
        data, self._buffer = bytes(self._buffer), bytearray()
        self._write_all(data)

    @Spoiling
    @_locked
    def truncate(self, size: int | None = None) -> int:
        self._drain()
        return self._raw.truncate(size)

    @_locked
    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._drain()
        return self._raw.seek(offset, whence)

    @_locked
    def read(self, size: int | None = -1) -> bytes:
        self._drain()
        if size is None or size < 0:
            return self._raw.readall()
        data = b""
        while len(data) < size and (more := self._raw.read(size - len(data))):
            data += more
        return data

    read1 = read

    def close(self) -> None:
        """Stores nothing during an exception, since a wrapper does not say whether it failed."""
        error, self._is_a_sink = _pending_error(), False
        if error is None:
            return self._commit()
        # A wrapper's `with` block flushes and closes, and must end with the exception that it has.
        is_passed_on = error is self._error_at_flush and error is not self._error_at_opening
        if is_passed_on and not (self._has_ended or isinstance(error, GeneratorExit)):
            self._end_block(error)
            raise error
        self._refuse("was closed while an exception was being handled")

    def discard(self) -> None:
        """Closes the file without storing it."""
        self._give_up(is_known=True)
        self._owes_an_error = False

    def __exit__(self, kind: object, error: BaseException | None, trace: object) -> None:
        self._end_block(error)

    def __del__(self) -> None:
        self._owes_an_error = False
        if self._give_up(is_known=self._is_spoiled):
            self._warn("was not closed")

    def _dealloc_warn(self, wrapper: object) -> None:
        """A wrapper from `io` calls this when it is collected, just before it closes its file."""
        self.__del__()
        self._is_a_sink = True

    def _write_all(self, data: bytes) -> None:
        try:
            _write_all(self._raw, data)
        except BaseException as error:
            # A pending Ctrl-C could keep the setter of `_is_spoiled` from running.
            self._has_failed = True
            if isinstance(error, OSError):
                self._errno = error.errno
            raise

    def _end_block(self, error: BaseException | None) -> None:
        if error is None:
            self._commit()
        elif isinstance(error, GeneratorExit):
            # Python swallows this exception, so it tells nobody.
            self._refuse("was open in a generator that was closed")
        else:
            self._owes_an_error = False
            if self._give_up(is_known=True):
                self._warn("was closed by an exception")

    @_locked
    def _commit(self) -> None:
        if self._is_spoiled or self._has_ended:
            return self._refuse("had a call that failed or was interrupted")
        # A finalizer runs whether the writing went well or not, and its errors reach nobody.
        if not self._is_a_finalizers and _frames("__del__"):
            return self._refuse("was closed only by a finalizer")
        try:
            self._drain()
            self._target.commit()
            self._has_ended = True
        except BaseException:
            self._owes_an_error = True
            self._give_up(is_known=True)
            raise

    def _refuse(self, why: str) -> None:
        self._owes_an_error |= not self._has_ended
        self._give_up(is_known=True)
        if self._owes_an_error and self._errno:
            raise OSError(self._errno, f"{os.strerror(self._errno)}, so {self.path} is NOT stored")
        if self._owes_an_error:
            raise BadInput(f"{self.path} {why}, and so is NOT stored; write it again")

    def _give_up(self, *, is_known: bool) -> bool:
        """Returns whether the file was open in this process."""
        had_ended, self._has_ended = self._has_ended, True
        if had_ended:
            return False
        self._raw.close()
        if is_ours := self._process == os.getpid():
            self._target.discard(is_known=is_known)
        return is_ours

    def _warn(self, why: str) -> None:
        warnings.warn(f"{self.path} {why}, and so is NOT stored", RuntimeWarning, stacklevel=4)


class NewTextFile(io.TextIOWrapper):
    """Holds no bytes of its own, and leaves every decision to the binary file."""

    def __init__(self, file: NewFile, **options: Any) -> None:
        self._file = file
        file._is_getting_our_wrapper = True
        super().__init__(file, write_through=True, **options)  # type: ignore[arg-type]
        file._is_getting_our_wrapper = False

    def seekable(self) -> bool:
        return self._file.seekable()

    @property
    def _is_spoiled(self) -> bool:
        return self._file._is_spoiled

    @_is_spoiled.setter
    def _is_spoiled(self, has_raised: bool) -> None:
        self._file._is_spoiled = has_raised

    @Spoiling
    def write(self, text: Any) -> int:
        self._file._is_refusing_a_type = not isinstance(text, str)
        return super().write(text)

    @Spoiling
    def writelines(self, lines: Iterable[Any]) -> None:
        super().writelines(lines)

    def reconfigure(self, **options: Any) -> None:
        """The binary file buffers, and would never get what this one held back."""
        super().reconfigure(**{**options, "write_through": True})

    def close(self) -> None:
        self._file.close()

    def __exit__(self, kind: object, error: BaseException | None, trace: object) -> None:
        self._file.__exit__(kind, error, trace)

    def __del__(self) -> None:
        """Unlike its base, it does not close the file."""


class _Staged:
    """A local file that can seek, before a target that cannot."""

    def __init__(self, target: Target) -> None:
        self._target = target
        self.raw = tempfile.TemporaryFile(buffering=0, prefix="chunkcast-")  # noqa: SIM115

    def commit(self) -> None:
        with self.raw:
            self.raw.seek(0)
            while data := self.raw.read(_COPY_BYTES):
                _write_all(self._target.raw, data)
        self._target.commit()

    def discard(self, *, is_known: bool) -> None:
        self._target.raw.close()
        self._target.discard(is_known=is_known)


class Decodable(_Staged):
    """A target for another's codec, which hides a write that Ctrl-C has cut. It is read back."""

    def __init__(self, target: Target, path: str, codec: Callable[..., Any]) -> None:
        try:
            super().__init__(target)
        except BaseException:
            self.discard(is_known=True)
            raise
        self._path, self._codec = path, codec

    def commit(self) -> None:
        self.raw.seek(0)
        try:
            with open(self.raw.fileno(), "rb", closefd=False) as file:
                plain = self._codec(file, mode="r")
                while plain.read(_COPY_BYTES):
                    pass
        except Exception as error:
            raise BadInput(f"{self._path} cannot be decompressed, and so is NOT stored") from error
        # With no time in it, the same file is the same bytes at each retry.
        if os.pread(self.raw.fileno(), 4, 0) in _GZIP_STARTS:
            os.pwrite(self.raw.fileno(), bytes(4), 4)
        super().commit()


def _write_all(raw: io.RawIOBase, data: bytes) -> None:
    while data:
        data = data[raw.write(data) :]


def compressed(file: NewFile, name: str, codec: Callable[..., Any]) -> NewFile:
    """A bare codec would not close the file beneath it, nor tell it of an interrupted write."""
    # With no time in it, the same file is the same bytes at each retry.
    options = {"mtime": 0} if name == "gzip" else {}
    return NewFile(file.path, "wb", _Compressed(file, codec(file, mode=file.mode[0], **options)))


class _Compressed(io.RawIOBase):
    """A target that passes its bytes through a codec into a new file."""

    def __init__(self, file: NewFile, codec: Any) -> None:
        self._file, self._size, self._codec = file, 0, codec

    @property
    def raw(self) -> io.RawIOBase:
        return self

    def write(self, data: Any) -> int:
        self._codec.write(data)
        self._size += len(data)
        return len(data)

    def tell(self) -> int:
        return self._size

    def commit(self) -> None:
        self._codec.close()
        self._file._commit()

    def discard(self, *, is_known: bool) -> None:
        self._file._give_up(is_known=is_known)
        self._file._is_a_sink = True
        # A zip closes its member and then itself, and each fails to write its trailer.
        for _ in range(2):
            with suppress(ValueError, OSError):
                self._codec.close()
        # gzip leaves its buffer open if its `close` was interrupted, and Python 3.13 prints that.
        with suppress(AttributeError, ValueError, OSError):
            self._codec._buffer.close()
