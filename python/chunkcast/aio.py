"""A client for `asyncio`.

async with AsyncClient() as client:
    frames = await asyncio.gather(*(client.get(id) for id in ids))
"""

from __future__ import annotations

import asyncio
import builtins
import itertools
from collections.abc import AsyncIterator, Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from functools import partial, wraps
from typing import Any, Concatenate, Literal, ParamSpec, TypeVar

from . import Client, Commit, Placement, Record, Transient
from ._values import Data, snapshot

__all__ = ["AsyncClient"]

_CALLS_AT_ONCE = 64
_RECORDS_AT_ONCE = 1024
# A follower that is cancelled keeps its thread for so long.
_POLL_S = 0.5

_P = ParamSpec("_P")
_T = TypeVar("_T")


def _awaitable(
    call: Callable[Concatenate[Client, _P], _T],
) -> Callable[Concatenate[AsyncClient, _P], Coroutine[Any, Any, _T]]:
    @wraps(call)
    async def method(self: AsyncClient, /, *arguments: _P.args, **options: _P.kwargs) -> _T:
        return await self._run(partial(call, self.blocking, *arguments, **options))

    return method


class AsyncClient:
    """The calls of `Client`, with the same arguments, as coroutines.

    Up to 64 run at once, on threads of its own that do not hold the GIL. A call that is cancelled
    after it has begun runs on to its end, so a write may still take effect.

    Attributes:
        blocking: The `Client` within, for writers, series and arrays.
    """

    def __init__(self, *arguments: Any, **options: Any) -> None:
        self.blocking = Client(*arguments, **options)
        self._threads = ThreadPoolExecutor(_CALLS_AT_ONCE, "chunkcast-aio")

    get = _awaitable(Client.get)
    get_many = _awaitable(Client.get_many)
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

    async def list(self, prefix: str = "", *, after: str | None = None) -> AsyncIterator[Record]:
        records = self.blocking.list(prefix, after=after)
        some: builtins.list[Record]
        while some := await self._run(lambda: [*itertools.islice(records, _RECORDS_AT_ONCE)]):
            for record in some:
                yield record

    async def follow(
        self, prefix: str = "", *, start: int | Literal["oldest", "newest"] = "oldest"
    ) -> AsyncIterator[Commit]:
        """It waits out failures. Cancelling ends it: go on from the last commit's cursor."""
        follower = await self._run(lambda: self.blocking.follow(prefix, start=start))
        while True:
            try:
                commit = await self._run(partial(follower.poll, _POLL_S))
            except Transient:
                continue
            if commit:
                yield commit

    async def close(self) -> None:
        """Waits for the calls that have been made."""
        await asyncio.to_thread(self._threads.shutdown)
        self.blocking.close()

    async def __aenter__(self) -> AsyncClient:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def _run(self, call: Callable[[], _T]) -> _T:
        self.blocking._check_not_closed()
        return await asyncio.get_running_loop().run_in_executor(self._threads, call)
