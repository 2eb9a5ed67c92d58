"""A client for `asyncio`.

async with AsyncClient() as client:
    frames = await asyncio.gather(*(client.get(id) for id in ids))
"""

from __future__ import annotations

import asyncio
import builtins
import inspect
import itertools
import os
import warnings
from collections.abc import AsyncIterator, Callable, Coroutine, Generator, Iterable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial, wraps
from typing import Any, Concatenate, Literal, ParamSpec, TypeVar

from . import Client, Closed, Commit, Follower, Placement, Record, Transient
from ._native import Stop
from ._values import Data, snapshot

__all__ = ["AsyncClient"]

_CALLS_AT_ONCE = 64
_RECORDS_AT_ONCE = 1024
# An idle follower gives up its thread so often.
_POLL_S = 0.5

_P = ParamSpec("_P")
_T = TypeVar("_T")


def _awaitable(
    call: Callable[Concatenate[Client, _P], _T],
) -> Callable[Concatenate[AsyncClient, _P], Coroutine[Any, Any, _T]]:
    @wraps(call)
    def method(self: AsyncClient, /, *arguments: _P.args, **options: _P.kwargs) -> _Call[_T]:
        return self._run(partial(call, self.blocking, *arguments, **options))

    return method


class AsyncClient:
    """The calls of `Client`, with the same arguments, as coroutines.

    A call begins when it is made, on one of 64 threads that do not hold the GIL. Cancelling ends it
    as Ctrl-C ends a blocking one, and returns once it has let go of its arguments. A write may
    still take effect then, but only whole. The client can be pickled, and goes on after a fork.

    Attributes:
        blocking: The `Client` within, for writers, series and arrays.
    """

    def __init__(self, *arguments: Any, **options: Any) -> None:
        self.__setstate__(Client(*arguments, **options))

    def __getstate__(self) -> Client:
        return self.blocking

    def __setstate__(self, blocking: Client) -> None:
        self.blocking, self._is_closing = blocking, False
        # By process, since a forked child would count on its parent's threads.
        self._pools: dict[int, ThreadPoolExecutor] = {}

    get = _awaitable(Client.get)
    locate = _awaitable(Client.locate)
    upload = _awaitable(Client.upload)
    download = _awaitable(Client.download)
    runs = _awaitable(Client.runs)
    status = _awaitable(Client.status)
    seal = _awaitable(Client.seal)
    archive = _awaitable(Client.archive)
    evict = _awaitable(Client.evict)
    retire = _awaitable(Client.retire)

    def put(
        self, id: str, data: Data, *, timeout: float | None = None
    ) -> Coroutine[Any, Any, Placement]:
        """The bytes are taken in this call, so an array may be reused before it is awaited."""
        return self._run(partial(self.blocking.put, id, snapshot(data), timeout=timeout))

    def get_many(
        self,
        ids: Iterable[str | Record],
        ranges: Iterable[tuple[int, int | None]] | None = None,
        *,
        timeout: float | None = None,
    ) -> Coroutine[Any, Any, builtins.list[bytes | None]]:
        """The IDs and ranges are taken in this call."""
        ids, ranges = ids if isinstance(ids, str) else [*ids], None if ranges is None else [*ranges]
        return self._run(partial(self.blocking.get_many, ids, ranges, timeout=timeout))

    async def list(self, prefix: str = "", *, after: str | None = None) -> AsyncIterator[Record]:
        records = self.blocking.list(prefix, after=after)
        some: builtins.list[Record]
        while some := await self._run(lambda: [*itertools.islice(records, _RECORDS_AT_ONCE)]):
            for record in some:
                yield record

    def follow(
        self, prefix: str = "", *, start: int | Literal["oldest", "newest"] = "oldest"
    ) -> AsyncIterator[Commit]:
        """It waits out failures. Cancelling ends it: go on from the last commit's cursor.

        From "newest" it gives what commits after this call, which therefore blocks until the
        cluster has answered. `asyncio.to_thread` keeps that from the event loop.
        """
        if start == "newest":
            follower = self.blocking.follow(prefix, start=start)
            return self._commits(lambda: follower)
        return self._commits(lambda: self.blocking.follow(prefix, start=start))

    async def close(self) -> None:
        """Waits for the calls that have been made."""
        self._is_closing = True
        await asyncio.to_thread(self._pool().shutdown)
        self.blocking.close()

    async def __aenter__(self) -> AsyncClient:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def _commits(self, begin: Callable[[], Follower]) -> AsyncIterator[Commit]:
        follower = await self._run(begin)
        while True:
            try:
                commit = await self._run(partial(follower.poll, _POLL_S))
            except Transient:
                continue
            if commit:
                yield commit

    def _pool(self) -> ThreadPoolExecutor:
        return self._pools.get(os.getpid()) or self._pools.setdefault(
            os.getpid(), ThreadPoolExecutor(_CALLS_AT_ONCE, "chunkcast-aio")
        )

    def _run(self, call: Callable[[], _T]) -> _Call[_T]:
        if self._is_closing:
            raise Closed("this client is closed; make another")
        stop = Stop()
        return _Call(self._pool().submit(stop.run, call), stop)


class _Call(Coroutine[Any, Any, _T]):
    """A call that has begun. An `async def` would miss a cancellation before its first step."""

    def __init__(self, future: Future[_T], stop: Stop) -> None:
        self._future, self._stop, self._process = future, stop, os.getpid()
        self._steps: Generator[Any, Any, _T] | None = None

    def send(self, value: Any = None) -> Any:
        if self._steps and inspect.getgeneratorstate(self._steps) == inspect.GEN_CLOSED:
            raise RuntimeError("this call was awaited already; make it again")
        self._steps = self._steps or self._wait(None)
        return self._steps.send(value)

    __next__ = send

    def throw(self, kind: Any, error: Any = None, trace: Any = None) -> Any:
        if self._steps:
            return self._steps.throw(error or kind)
        self._steps = self._wait(error or kind)
        return next(self._steps)

    def close(self) -> None:
        self._steps = self._steps or self._wait(None)
        if self._process == os.getpid() and not self._end():
            wait([self._future])
        self._steps.close()

    def __await__(self) -> Any:
        return self

    def __iter__(self) -> _Call[_T]:
        return self

    def __del__(self) -> None:
        if not self._steps and self._process == os.getpid():
            self._future.add_done_callback(_warn_of_failure)

    def _end(self) -> bool:
        """Returns whether it has ended already."""
        self._stop.set()
        return self._future.cancel() or self._future.done()

    def _wait(self, thrown: BaseException | None) -> Generator[Any, Any, _T]:
        if self._process != os.getpid():
            raise Closed("a call does not survive fork; make it again")
        while not (self._end() if thrown else self._future.done()):
            try:
                yield from _end_of(self._future)
            except GeneratorExit:
                raise
            except BaseException as error:
                thrown = error
        if thrown:
            raise thrown
        return self._future.result()


def _end_of(future: Future[Any]) -> asyncio.Future[None]:
    loop = asyncio.get_running_loop()
    end: asyncio.Future[None] = loop.create_future()

    def wake() -> None:
        if not end.done():
            end.set_result(None)

    def tell_the_loop(_: object) -> None:
        # It may be closed by now.
        with suppress(RuntimeError):
            loop.call_soon_threadsafe(wake)

    future.add_done_callback(tell_the_loop)
    return end


def _warn_of_failure(future: Future[Any]) -> None:
    if error := future.exception():
        words = f"a call that was never awaited has failed: {error!r}"
        warnings.warn(words, RuntimeWarning, stacklevel=1)
