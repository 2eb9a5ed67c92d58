"""Whose work a call does, in whichever thread it runs.

Zarr and Dask pass context variables to their threads. Python's own threads and pools do not,
and only the moment of handing over tells a failed block's late task from a task of its retry.
"""

from __future__ import annotations

import functools
import itertools
import queue
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from dataclasses import dataclass, replace
from multiprocessing.pool import ThreadPool
from threading import Thread, current_thread
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from ._transactions import Transaction

# Orders events within the process.
tick = itertools.count(1).__next__


@dataclass(frozen=True, eq=False)
class Origin:
    # The transactions within whose blocks the work began.
    blocks: tuple[Transaction, ...] = ()
    # The tick at which it last left a block, or 0.
    left_at: int = 0
    # The program's thread, for which a thread of Zarr's or Dask's may be calling.
    thread: Thread | None = None
    # Whether it came through `Thread.start` or a pool, and who gave it to the pool.
    is_handed: bool = False
    submitter: Thread | None = None

    @property
    def worker(self) -> Origin | Thread:
        """The task if it is known, since a pool's thread goes on to other work."""
        return self if self.is_handed else self.thread or current_thread()


_UNKNOWN = Origin()
current_origin = ContextVar("origin", default=_UNKNOWN)
# The tick at which the item that this thread last took from a `queue.Queue` was put there, or 0.
queued_at = ContextVar("queued_at", default=0)
# Once a queue has brought it a block's item, no other counts. Others may hold results or buffers.
_work_queue = ContextVar[object]("work_queue", default=None)


@dataclass(frozen=True)
class _Item:
    """What a block has put into a queue, and this thread has taken."""

    # None stands for all the queues of a thread that has read too many.
    source: object
    block: Transaction
    taken_at: int

    @property
    def is_in_hand(self) -> bool:
        done_at: int = getattr(self.source, "_chunkcast_done_at", 0)
        return self.block.state != "stored" and done_at < self.taken_at


_MAX_HELD_ITEMS = 64
# The item that this thread last took from each queue.
_held = ContextVar[tuple[_Item, ...]]("held", default=())


def _hold(source: object, blocks: tuple[Transaction, ...]) -> None:
    """Work that began within a block is known as the block's without its items."""
    held = [it for it in _held.get() if it.source is not source and it.is_in_hand]
    if len(held) >= _MAX_HELD_ITEMS:
        by_fate = {it.block.state == "failed" or it.block: it for it in held}
        held = [replace(it, source=None) for it in by_fate.values()]
    own = current_origin.get().blocks
    _held.set((*held, *(_Item(source, it, tick()) for it in blocks if it not in own)))


def blocks_in_hand() -> list[Transaction]:
    """Nothing says which queue brings a thread its work, so the last item of each may be that."""
    return [it.block for it in _held.get() if it.is_in_hand]


def claim_for_this_thread() -> None:
    if (origin := current_origin.get()).thread is not current_thread():
        current_origin.set(replace(origin, thread=current_thread()))


@functools.cache
def pass_origins_to_threads() -> None:
    """Wraps `Thread.start` and the methods that give pools work. No other variable is passed on."""
    plain_start = Thread.start

    @functools.wraps(plain_start)
    def start(self: Thread) -> None:
        origin, plain_run = current_origin.get(), self.run

        def run() -> None:
            vars(self).pop("run", None)  # It is a cycle of references.
            _take_over(origin, None, plain_run)

        if self.ident is None and (origin.blocks or origin.left_at):
            vars(self)["run"] = run
        plain_start(self)

    Thread.start = start  # type: ignore[method-assign]
    _wrap_submitter(ThreadPoolExecutor, "submit")
    _wrap_submitter(ThreadPool, "apply_async")
    for name in ("map", "map_async", "starmap", "starmap_async", "imap", "imap_unordered"):
        _wrap_submitter(ThreadPool, name)
    for kind in (queue.Queue, queue.LifoQueue, queue.PriorityQueue):
        _date_items(kind)
    _date_finished_tasks()


def _date_items(kind: Any) -> None:
    """A queue calls both methods under its lock."""
    plain_put, plain_get = kind._put, kind._get

    def put(self: Any, item: object) -> None:
        ticks = vars(self).setdefault("_chunkcast_ticks", {})
        if not self._qsize():
            ticks.clear()
        plain_put(self, item)
        ticks.setdefault(id(item), deque()).append((tick(), current_origin.get().blocks))

    def get(self: Any) -> object:
        item, ticks = plain_get(self), vars(self).get("_chunkcast_ticks", {})
        own = ticks.pop(id(item), None)
        put_at, blocks = own.popleft() if own else (0, ())
        _hold(self, blocks)
        if blocks:
            _work_queue.set(self)
        if _work_queue.get() in (None, self):
            queued_at.set(put_at)
        if own:
            ticks[id(item)] = own
        return item

    kind._put, kind._get = put, get


def _date_finished_tasks() -> None:
    """`task_done` names no item, so it counts only when all that were taken are done."""
    plain = queue.Queue.task_done

    @functools.wraps(plain)
    def task_done(self: queue.Queue[Any]) -> None:
        plain(self)
        with self.mutex:
            if self.unfinished_tasks <= self._qsize():
                vars(self)["_chunkcast_done_at"] = tick()

    queue.Queue.task_done = task_done  # type: ignore[method-assign]


def _wrap_submitter(pool: type, name: str) -> None:
    plain = getattr(pool, name)

    @functools.wraps(plain)
    def submit(self: object, /, *arguments: Any, **options: Any) -> Any:
        # An `InterpreterPoolExecutor` pickles its tasks.
        if type(self).__module__ != "concurrent.futures.interpreter":
            sender = current_origin.get(), current_thread()
            if arguments:
                arguments = functools.partial(_take_over, *sender, arguments[0]), *arguments[1:]
            elif "func" in options:
                options["func"] = functools.partial(_take_over, *sender, options["func"])
        # A thread that the pool starts now is not the block's.
        return _call_as(_UNKNOWN, lambda: plain(self, *arguments, **options))

    setattr(pool, name, submit)


def _take_over(
    origin: Origin, submitter: Thread | None, task: Any, /, *arguments: Any, **options: Any
) -> Any:
    origin = replace(origin, thread=current_thread(), is_handed=True, submitter=submitter)
    return _call_as(origin, lambda: task(*arguments, **options))


def _call_as(origin: Origin, call: Callable[[], Any]) -> Any:
    before = current_origin.get()
    try:
        current_origin.set(origin)
        return call()
    finally:
        current_origin.set(before)
