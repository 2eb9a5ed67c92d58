"""The pipelined writer."""

from __future__ import annotations

import contextlib
import warnings
from typing import TypeVar

from . import _exit, _native
from ._errors import Closed, WriteFailed
from ._values import Data, FailedFrame, Progress, snapshot

_Self = TypeVar("_Self", bound="BufferedWriter")


class BufferedWriter:
    """All that `Writer` and `SeriesWriter` do, apart from taking frames."""

    def __init__(self, native: _native.Writer) -> None:
        self._native = native
        _exit.watch(self, native)

    def flush(self) -> None:
        """Waits for the frames put so far. Each that was not handed back is then durable.

        It also fails for a frame that another thread was handed, if this thread put that frame or
        was waiting for it here.

        Raises:
            WriteFailed: With the frames that failed. The writer can still be used.
        """
        failures = self._native.no_failures()
        try:
            self._native.flush(failures)
            if failed := [FailedFrame(*fields) for fields in failures.frames()]:
                first = f"first {failed[0].id}: {failed[0].error}"
                words = f"{len(failed)} frames were not acknowledged, {first}"
                if failures.elsewhere:
                    words += "; another call handed back more"
                raise WriteFailed(words, failed)
            if failures.elsewhere:
                words = f"{failures.elsewhere} frames were not acknowledged"
                raise WriteFailed(f"{words}, and another call handed them back", [])
        except WriteFailed:
            raise
        except BaseException:
            failures.put_back()
            raise

    def close(self) -> None:
        """Takes no more frames, and flushes."""
        self._native.close()
        self.flush()

    def take_failed(self) -> list[FailedFrame]:
        """Hands back the frames that have failed so far, and frees their room. It never waits."""
        failures = self._native.no_failures()
        try:
            self._native.take_failed(failures)
            return [FailedFrame(*fields) for fields in failures.frames()]
        except BaseException:
            failures.put_back()
            raise

    def abandon(self) -> list[FailedFrame]:
        """Closes at once, and hands back every frame that is not acknowledged."""
        self._native.close()
        self._native.abandon()
        return self.take_failed()

    @property
    def progress(self) -> Progress:
        """How many frames are acknowledged, pending and failed, at one moment."""
        return Progress(*self._native.progress())

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __del__(self) -> None:
        # In a forked child, the frames are still the parent's business. Ctrl-C may end `__init__`.
        with contextlib.suppress(Closed, AttributeError):
            _, pending, failed, _ = self._native.progress()
            if not (pending or failed):
                _exit.forget(self._native)
            else:
                words = f"a writer was dropped with {pending + failed} frames unacknowledged"
                warnings.warn(f"{words}; close it first", RuntimeWarning, stacklevel=1)


class Writer(BufferedWriter):
    """Keeps many writes in flight, from a bounded buffer. `Client.writer` makes one.

    Every frame that `put` takes is either acknowledged or handed back, once: by `take_failed`, by
    `abandon`, or in the `WriteFailed` that `flush` and `close` raise. Threads may share a writer.

    Leaving its `with` block closes it, even on an exception or Ctrl-C, so that stopping throws
    away no frame. A second Ctrl-C ends that wait, and `abandon` then gives back what is left.

    If the interpreter exits first, it waits for the frames, and reports those that it must drop.
    """

    def put(self, id: str, data: Data, *, wait: float | None = None) -> None:
        """Takes a frame and returns, before it is durable. The caller may reuse `data` at once.

        When the buffer is full it waits for room, for `wait` seconds at most if that is given.

        Raises:
            BufferFull: No room came in time, or only failed frames fill the buffer. The frame
                was not taken.
        """
        self._native.put(id, snapshot(data), wait)
        if _exit.has_begun:
            # Nothing would wait for this frame later.
            self.flush()
