"""The client and its followers."""

from __future__ import annotations

import os
import warnings
from collections.abc import Iterator
from typing import Literal

from . import _native
from ._errors import BadInput, Closed
from ._values import Commit, Data, Placement, Record, Status, snapshot
from ._writer import Writer


class Client:
    """A connection to a cluster. Threads may share it, but each process needs its own.

    Calls retry by themselves until their timeout, release the GIL, and answer Ctrl-C.

    Args:
        cluster: The cluster file. By default, $CHUNKCAST_CLUSTER.
        key: The key file. By default $CHUNKCAST_KEY, or else the first of the admin's, the
            writer's and the reader's in the cluster's key folder.
        timeout: Seconds for which a call keeps trying.
        rate_limit_mbit: A bound on what this client sends, repairs included.
        host: Its place in a local cluster, such as "writer:0". By default, $CHUNKCAST_HOST.
    """

    def __init__(
        self,
        cluster: str | os.PathLike[str] | None = None,
        *,
        key: str | os.PathLike[str] | None = None,
        timeout: float = 10.0,
        rate_limit_mbit: float | None = None,
        host: str | None = None,
    ) -> None:
        cluster = cluster or os.environ.get("CHUNKCAST_CLUSTER")
        if not cluster:
            raise BadInput("which cluster? Pass its file, or set CHUNKCAST_CLUSTER")
        if rate_limit_mbit is not None and not 1 <= rate_limit_mbit <= 1e7:
            raise BadInput("set rate_limit_mbit from 1 to 1e7, or to None for no limit")
        self._connection: _native.Connection | None = _native.Connection(
            cluster,
            key or os.environ.get("CHUNKCAST_KEY") or None,
            timeout,
            None if rate_limit_mbit is None else round(rate_limit_mbit * 1e6),
            host or os.environ.get("CHUNKCAST_HOST") or None,
        )

    def put(self, id: str, data: Data, *, timeout: float | None = None) -> Placement:
        """Writes a chunk of up to 64 MiB, and returns once it is fsynced on three servers.

        An array is stored as its bytes in C order, without its shape or type. Writing the same
        bytes again is harmless; other bytes raise `Conflict`. For many frames, use `writer`.
        """
        return Placement(*self._open().put(id, snapshot(data), timeout))

    def get(self, id: str, *, timeout: float | None = None) -> bytes:
        """Reads a whole chunk, verified against its digest."""
        return self._open().get(id, timeout)

    def locate(self, id: str, *, timeout: float | None = None) -> Record:
        """Says what a chunk is and who holds it."""
        return Record(*self._open().locate(id, timeout))

    def list(self, prefix: str = "", *, after: str | None = None) -> Iterator[Record]:
        """Gives the chunks whose IDs start with `prefix`, in order of ID, a page at a time."""
        more = True
        while more:
            page, more = self._open().page(prefix, after)
            for fields in page:
                after = fields[0]
                yield Record(*fields)

    def follow(
        self, prefix: str = "", *, start: int | Literal["oldest", "newest"] = "oldest"
    ) -> Follower:
        """Follows the chunks whose IDs start with `prefix`, as they commit.

        `start` may be the cursor of a commit or a follower, from any client. From "oldest", it
        warns if the cluster has forgotten the order of its first commits.
        """
        if isinstance(start, str) and start not in ("oldest", "newest"):
            raise BadInput(f'start from "oldest", "newest" or a cursor, not {start!r}')
        cursor = None if isinstance(start, str) else start
        follower = Follower(self._open().follow(prefix, cursor, start == "newest"))
        if start == "oldest" and follower.cursor > 0:
            words = "the oldest commits are too old to follow; list() has every chunk"
            warnings.warn(words, RuntimeWarning, stacklevel=2)
        return follower

    def writer(self, *, buffer_bytes: int = 256 << 20, timeout: float | None = None) -> Writer:
        """Makes a pipelined writer. Use it in a `with` block.

        Args:
            buffer_bytes: The most that it holds. A larger frame goes in alone.
            timeout: Seconds for which it tries each frame. By default, the client's.
        """
        if buffer_bytes <= 0:
            raise BadInput("set buffer_bytes above 0")
        return Writer(self._open().writer(buffer_bytes, timeout))

    def retire(self, run: str) -> None:
        """Deletes every chunk under `run/`, for ever, without asking. Needs an admin's key."""
        self._open().retire(run)

    def status(self) -> Status:
        """Says who leads, which servers are up, and how much they hold."""
        return Status(*self._open().status())

    def close(self) -> None:
        """Takes no more calls. The connection ends with the last of its writers and followers."""
        self._connection = None

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _open(self) -> _native.Connection:
        connection = self._connection
        if connection is None:
            raise Closed("this client is closed; make another")
        return connection


class Follower:
    """Gives each chunk under a prefix once, in commit order, which need not be the order of IDs.

    Iterating never ends, and waits out elections and cuts. It is for one thread at a time.
    """

    def __init__(self, native: _native.Follower) -> None:
        self._native = native

    @property
    def cursor(self) -> int:
        """Where another follower would go on from."""
        return self._native.cursor

    def poll(self, timeout: float | None = 0.0) -> Commit | None:
        """The next commit, or None if the cluster has no other after `timeout` seconds.

        If the cluster cannot be reached by then, it raises a `Transient` error. It may be called
        again, with nothing lost.
        """
        fields = self._native.next(timeout)
        return None if fields is None else Commit(*fields)

    def __iter__(self) -> Follower:
        return self

    def __next__(self) -> Commit:
        commit = self.poll(None)
        assert commit is not None
        return commit
