"""What becomes of writers' frames and workers' acknowledgements when the interpreter exits."""

from __future__ import annotations

import atexit
import contextlib
import functools
import os
import sys
import threading
import time
import weakref
from collections.abc import Callable
from typing import Any, NoReturn

from . import _native
from ._errors import Closed, Error

# A daemon thread that has just been handed failed frames gets this long to save or report them.
_GRACE_SECONDS = 1.0
_DROPPED_STATUS = 120

# An exit handler that imports the package is too late to add another.
has_begun = threading.current_thread() is threading.main_thread() and (
    not threading.main_thread().is_alive()
)
# A writer that was dropped with frames stays here, so that they are still sent.
_writers: dict[_native.Writer, weakref.ref[Any]] = {}
workers = weakref.WeakSet[_native.Worker]()
_watched_child: int | None = None
_has_dropped = False


def watch(owner: object, writer: _native.Writer) -> None:
    """Has the exit wait for `writer`, whose Python face is `owner`."""
    for other, its_owner in _writers.copy().items():
        if its_owner() is None:
            _, pending, failed, _ = other.progress()
            if not pending and _writers.pop(other, None) is not None:
                _report(other, failed)
    _writers[writer] = weakref.ref(owner)
    _watch_process(writer)


def watch_worker(worker: _native.Worker) -> None:
    """Has the exit close `worker`, or else its last acknowledgements would be lost."""
    workers.add(worker)
    _watch_process(worker)


def _watch_process(native: _native.Writer | _native.Worker) -> None:
    global _watched_child, has_begun
    _watch_os_exit()
    if "multiprocessing" not in sys.modules:
        return
    from multiprocessing import parent_process, util

    # A child of multiprocessing may end without `atexit`.
    if _watched_child != os.getpid():
        _watched_child = os.getpid()
        if parent_process():
            _watch_child()
        else:
            # This may be a child that still imports the program, and then drops its finalizers.
            util.register_after_fork(_finish, _watch_child)
    if parent_process():
        native.outlast_sigterm()
        # It runs its finalizers before it waits for its threads.
        has_begun |= util.is_exiting()


@functools.cache
def _watch_os_exit() -> None:
    """A forked child leaves by `os._exit`, which runs no handler and ignores a failed flush."""
    leave = os._exit

    @functools.wraps(leave)
    def finish_and_leave(status: int) -> NoReturn:
        try:
            # Any other status says that the program has failed, and may be a watchdog's.
            if _settle_writers(may_wait=status == 0):
                _settle_workers(_native.Worker.close)
        finally:
            leave(status or (_DROPPED_STATUS if _has_dropped else 0))

    # Pickle finds a function by its module and name.
    finish_and_leave.__module__ = "os"
    os._exit = finish_and_leave


def _watch_child(_: object = None) -> None:
    from multiprocessing import util

    util.Finalize(None, _finish, exitpriority=0)
    for writer in _writers.copy():
        writer.outlast_sigterm()
    for worker in list(workers):
        worker.outlast_sigterm()


def forget(writer: _native.Writer) -> None:
    _writers.pop(writer, None)


def _settle_writers(*, may_wait: bool) -> bool:
    """Reports the frames that are dropped, and returns whether it has waited for all."""
    global has_begun
    has_begun = True
    # A frame that is handed back from now on counts as dropped, since its thread may be cut short.
    before = {}
    for writer in _writers.copy():
        failures, uncollected = writer.failures()
        before[writer] = failures - uncollected
    is_settled = False
    # Ctrl-C ends the wait.
    with contextlib.suppress(KeyboardInterrupt, SystemExit):
        for writer in before if may_wait else ():
            writer.settle()
        is_settled = may_wait
    for writer, handed_back in before.items():
        if not is_settled:
            writer.abandon()
        _report(writer, writer.failures()[0] - handed_back)
        forget(writer)
    return is_settled


def _settle_workers(settle: Callable[[_native.Worker], None]) -> None:
    with contextlib.suppress(KeyboardInterrupt, SystemExit):
        for worker in list(workers):
            with contextlib.suppress(Error):
                settle(worker)


def _finish() -> None:
    if _settle_writers(may_wait=True):
        # A child of multiprocessing waits for its threads only after this, and then ends as usual.
        others = set(threading.enumerate()) - {threading.current_thread()}
        is_alone = all(thread.daemon for thread in others)
        _settle_workers(_native.Worker.close if is_alone else _native.Worker.flush)
    if _set_status():
        deadline = time.monotonic() + _GRACE_SECONDS
        for thread in threading.enumerate():
            # Some cannot be joined, such as this one.
            with contextlib.suppress(RuntimeError, AssertionError):
                thread.join(max(0, deadline - time.monotonic()))


def _set_status() -> bool:
    """Returns whether the exit status had yet to be set for dropped frames."""
    if is_due := _has_dropped and not isinstance(sys.stderr, _Unflushable):
        sys.stderr = _Unflushable(sys.stderr)
    return is_due


class _AfterAllHandlers:
    """`atexit` frees its handlers' arguments after the last one, which may replace `sys.stderr`."""

    def __del__(self) -> None:
        _set_status()


def _report(writer: _native.Writer, lost: int) -> None:
    """Not a warning, which a filter could hide."""
    global _has_dropped
    _has_dropped |= lost > 0
    if lost and sys.stderr:
        first = f", first {id}" if (id := writer.first_open()) else ""
        words = f"chunkcast: a writer that was not closed DROPPED {lost} unacknowledged frames"
        with contextlib.suppress(OSError, ValueError):
            print(f"{words}{first}", file=sys.stderr, flush=True)


class _Unflushable:
    """Makes the exit status 120, which is Python's own for buffered data that it could not write.

    An exit handler has no other way to set the status without skipping the rest of the cleanup.
    """

    closed = False

    def __init__(self, stream: Any) -> None:
        self._stream, self._is_finalizing = stream, sys.is_finalizing

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def flush(self) -> None:
        self._stream.flush()
        if self._is_finalizing():
            raise Closed("a writer dropped frames")


def _start_afresh() -> None:
    """In a forked child. The frames, and any that were dropped, are the parent's business."""
    global _has_dropped
    _has_dropped = False
    _writers.clear()
    workers.clear()


atexit.register(lambda _: _finish(), _AfterAllHandlers())
os.register_at_fork(after_in_child=_start_afresh)
