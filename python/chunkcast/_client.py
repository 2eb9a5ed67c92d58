"""The client and its followers."""

from __future__ import annotations

import builtins
import operator
import os
import warnings
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, BinaryIO, Literal, overload

from . import _connections, _native, _staging
from ._errors import BadInput, Closed, NotFound
from ._handover import Handover
from ._sources import borrowed
from ._values import Commit, Data, Group, Placement, Record, Run, Status, check_sizes, snapshot
from ._worker import Worker
from ._writer import Writer

_MAX_OFFSET = 2**64 - 1


def _file(id: str | Record) -> str | _native.Listed:
    return getattr(id, "_listed", id.id) if isinstance(id, Record) else id


def _files(ids: Iterable[str | Record]) -> list[str | _native.Listed]:
    if isinstance(ids, str):
        raise BadInput("give a list of IDs, or pass one to `get`")
    return [_file(id) for id in ids]


def _wanted(offset: int, length: int | None) -> tuple[int, int] | None:
    return None if offset == 0 and length is None else _byte_range(offset, length)


def _byte_range(offset: int, length: int | None) -> tuple[int, int]:
    start, count = operator.index(offset), _MAX_OFFSET if length is None else operator.index(length)
    if start < 0 or count < 0:
        raise BadInput("give an offset and a length of 0 or more; locate() gives the size")
    return min(start, _MAX_OFFSET), min(start + count, _MAX_OFFSET)


class Client:
    """A client of a cluster. Threads may share it, and it goes on working after a fork.

    A pickled client holds its settings and the path of its key, never the key itself, so it can be
    sent to the workers of dask or multiprocessing. A copy connects at its first call. The clients
    in a process share one connection, if they have no rate limit and differ only in timeouts.

    Calls retry by themselves until their timeout, release the GIL, and answer Ctrl-C.

    Args:
        cluster: The cluster file. By default, $CHUNKCAST_CLUSTER.
        key: The key file. By default $CHUNKCAST_KEY, or else the first of the admin's, the
            writer's and the reader's in the cluster's key folder.
        timeout: Seconds for which a call keeps trying.
        rate_limit_mbit: A bound on what this client sends, repairs included.
        host: Its place in a local cluster, such as "writer:0". By default, $CHUNKCAST_HOST.
        transport: "forward" sends one unicast copy, which the servers pass on, for a machine that
            multicast does not leave. "fanout" sends three. "narrow" multicasts with no spares,
            to save the servers' processors. By default "multicast", or "forward" if the cluster has
            none.
    """

    def __init__(
        self,
        cluster: str | os.PathLike[str] | None = None,
        *,
        key: str | os.PathLike[str] | None = None,
        timeout: float = 10.0,
        rate_limit_mbit: float | None = None,
        host: str | None = None,
        transport: Literal["multicast", "narrow", "wide", "forward", "fanout"] | None = None,
    ) -> None:
        cluster = cluster or os.environ.get("CHUNKCAST_CLUSTER")
        if not cluster:
            raise BadInput("which cluster? Pass its file, or set CHUNKCAST_CLUSTER")
        if rate_limit_mbit is not None and not 1 <= rate_limit_mbit <= 1e7:
            raise BadInput("set rate_limit_mbit from 1 to 1e7, or to None for no limit")
        key = key or os.environ.get("CHUNKCAST_KEY")
        settings = _connections.Settings(
            os.path.abspath(cluster),
            os.path.abspath(key) if key else None,
            None if rate_limit_mbit is None else round(rate_limit_mbit * 1e6),
            host or os.environ.get("CHUNKCAST_HOST") or None,
            transport,
            b"" if rate_limit_mbit is None else os.urandom(16),
        )
        self.__setstate__((settings, timeout))
        self._is_copy = False
        self._open()

    def __getstate__(self) -> tuple[_connections.Settings, float]:
        self._check_not_closed()
        return self._settings, self._timeout

    def __setstate__(self, state: tuple[_connections.Settings, float]) -> None:
        self._settings, self._timeout = state
        self._is_copy, self._is_closed = True, False
        # With the process that it is of.
        self._connection: tuple[int, _native.Connection, _connections.Shared] | None = None

    def put(self, id: str, data: Data, *, timeout: float | None = None) -> Placement:
        """Writes bytes of any size, and returns once they are fsynced on three servers.

        An array is stored as its bytes in C order, without its shape or type. Writing the same
        bytes again is harmless; other bytes raise `Conflict`. For many frames, use `writer`.
        """
        return Placement(*self._open().put(id, snapshot(data), timeout))

    def get(
        self,
        id: str | Record,
        offset: int = 0,
        length: int | None = None,
        *,
        timeout: float | None = None,
    ) -> bytes:
        """Reads a chunk or file into memory, verified against its digest.

        With `offset` or `length` it fetches only those bytes, or as many of them as there are.
        A record from `list` gives the same answer as its ID, and spares the cluster a lookup.
        """
        return self._open().get(_file(id), _wanted(offset, length), timeout)

    def get_into(
        self, id: str | Record, buffer: Any, offset: int = 0, *, timeout: float | None = None
    ) -> int:
        """Like `os.preadv`: fills an array or other buffer from `offset` on, with verified bytes.

        Returns their number, which is less than the buffer's only at the end of the file.
        """
        (size,) = self._open().get_into([_file(id)], buffer, _byte_range(offset, 0)[0], timeout)
        if size is None:
            raise NotFound("not-found: no chunk has this ID")
        return size

    def get_many(
        self,
        ids: Iterable[str | Record],
        ranges: Iterable[tuple[int, int | None]] | None = None,
        *,
        timeout: float | None = None,
    ) -> builtins.list[bytes | None]:
        """Reads many at once, which is much faster. None stands for `NotFound`.

        `ranges` has an offset and a length for each. `timeout` is for each too.
        """
        files = _files(ids)
        wanted = [None] * len(files) if ranges is None else [_wanted(*it) for it in ranges]
        if len(wanted) != len(files):
            raise BadInput("give one range for each ID")
        return self._open().get_many([*zip(files, wanted, strict=True)], timeout)

    def get_many_into(
        self, ids: Iterable[str | Record], buffer: Any, *, timeout: float | None = None
    ) -> builtins.list[int]:
        """Reads frames of one size into an array whose first axis is the frame.

        Returns the places of those that are `NotFound`, where the array is left as it was.
        """
        ids = ids if isinstance(ids, str) else [*ids]
        sizes = self._open().get_into(_files(ids), buffer, None, timeout)
        return check_sizes(sizes, buffer, lambda place: str(getattr(ids[place], "id", ids[place])))

    def upload(
        self, id: str, source: str | os.PathLike[str] | BinaryIO, *, timeout: float | None = None
    ) -> Placement:
        """Writes a file of any size, from a path or an open binary file, in bounded memory.

        Nobody can read it until all of it is durable. `timeout` is for each part. A file that
        changes while it is read, or is open for writing other than as `source`, raises `BadInput`
        and leaves the ID free. If its writers cannot be seen, as with another user's file or over
        NFS, it is watched for 2 s, so upload many such files from several threads.

        An open file is read from where it stands, which must not be its end. A failure puts it back
        there, so that the call can be repeated. One that cannot seek must be opened anew.
        """
        if isinstance(source, str | os.PathLike):
            with open(source, "rb") as file:
                return self.upload(id, file, timeout=timeout)
        writer = self._open().create(id, timeout)
        with borrowed(source) as pieces:
            for data in pieces:
                writer.write(data)
            return Placement(*writer.finish())

    @contextmanager
    def staging(self, run: str, *, dir: str | os.PathLike[str] | None = None) -> Iterator[Path]:
        """Gives an empty local folder, in `dir` or $TMPDIR, for any library or process to fill.

        If the block ends with no exception, `upload_folder` stores it. The folder is then deleted,
        unless that upload fails.
        """
        with self.hold(run), _staging.staging(self, run, dir) as folder:
            yield folder

    def upload_folder(
        self, run: str, folder: str | os.PathLike[str], *, take_over: bool = False
    ) -> None:
        """Stores each file of a folder as `run/NAME`, with Zarr's metadata last.

        It stores nothing if a file is open for writing (`BadInput`), or if a name holds other bytes
        or a rival upload has claimed it (`Conflict`). After any other error, call it again.

        With `take_over` it claims such names anew. If the rival still runs, both may then be stored
        in part, with a `Conflict`.
        """
        with self.hold(run):
            _staging.upload_folder(self, run, Path(folder), take_over=take_over)

    def download(
        self, id: str, path: str | os.PathLike[str], *, timeout: float | None = None
    ) -> None:
        """Reads a file of any size in bounded memory. `path` gets all of it, or is left alone.

        As with `get -o`, a link stays a link, a file keeps its permissions, and a pipe or a device
        is written once the whole file is verified.
        """
        self._open().open(id, 0, None, timeout).save(path)

    def stream(
        self, id: str, start: int = 0, stop: int | None = None, *, timeout: float | None = None
    ) -> Iterator[bytes]:
        """Gives the verified bytes from `start` to `stop` in order. Only they are read."""
        if start < 0 or (stop is not None and stop < 0):
            raise BadInput("count start and stop from the beginning; locate() gives the size")
        reader, pieces = self._open().open(id, start, stop, timeout), Handover()
        return iter(lambda: pieces.take(reader.next, b"".join), None)

    def locate(self, id: str, *, timeout: float | None = None) -> Record:
        """Says what a chunk is and who holds it."""
        return Record(*self._open().locate(id, timeout))

    def list(self, prefix: str = "", *, after: str | None = None) -> Iterator[Record]:
        """Gives the chunks whose IDs start with `prefix`, in order of ID, a page at a time.

        A prefix in a retired run raises `Retired`. A wider one leaves retired runs out, and warns
        if nothing else is there.
        """
        is_empty = after is None
        while True:
            page, after = self._open().page(prefix, after)
            is_empty = is_empty and not page
            for fields, listed in page:
                record = Record(*fields)
                object.__setattr__(record, "_listed", listed)
                yield record
            if after is None:
                break
        if is_empty and (run := self._open().first_retired_run(prefix)):
            words = f"all under {prefix!r} is retired, such as the run {run}"
            warnings.warn(words, RuntimeWarning, stacklevel=2)

    def runs(self, within: str | None = None) -> builtins.list[Run]:
        """The runs directly within a run, or the outermost ones. Large runs take no longer.

        An evicted run in which another is retired is counted from its archive. If that is out of
        reach, the count includes the runs that were retired after the eviction.
        """
        return [Run(*fields) for fields in self._open().runs(within or None)]

    @overload
    def follow(
        self, prefix: str = "", *, start: int | Literal["oldest", "newest"] = "oldest"
    ) -> Follower: ...

    @overload
    def follow(
        self,
        prefix: str,
        *,
        start: Literal["oldest", "newest"] = "oldest",
        group: str,
        patience: float = 10.0,
    ) -> Worker: ...

    def follow(
        self,
        prefix: str = "",
        *,
        start: int | Literal["oldest", "newest"] = "oldest",
        group: str | None = None,
        patience: float = 10.0,
    ) -> Follower | Worker:
        """Follows the chunks whose IDs start with `prefix`, as they commit.

        `start` may be the cursor of a commit or a follower, from any client and of any age. A
        prefix in a retired run raises `Retired`, here or as soon as the run is retired.

        With a `group`, `prefix` is a run, and the group's workers share its chunks, or its frames
        if it is a series. The cluster keeps their progress, so `start` counts only for a new group.
        A worker that is stopped or cut off for `patience` seconds loses its frames to the others.
        """
        if isinstance(start, str) and start not in ("oldest", "newest"):
            raise BadInput(f'start from "oldest", "newest" or a cursor, not {start!r}')
        if group is not None:
            if not isinstance(start, str):
                raise BadInput("a group keeps its own place, and takes no cursor")
            return Worker(_native.Worker(self._open(), prefix, group, start == "newest", patience))
        cursor = None if isinstance(start, str) else start
        return Follower(self._open().follow(prefix, cursor, start == "newest"))

    def groups(self, within: str | None = None) -> builtins.list[Group]:
        """The groups of followers of a run and of those within it, or all."""
        return [Group(*fields) for fields in self._open().groups(within or None)]

    def forget_group(self, run: str, group: str) -> None:
        """Drops a group's progress. Its next worker starts over, and so do any that still run."""
        self._open().forget_group(run, group)

    def writer(self, *, buffer_bytes: int = 256 << 20, timeout: float | None = None) -> Writer:
        """Makes a pipelined writer. Use it in a `with` block.

        Args:
            buffer_bytes: The most that it holds. A larger frame goes in alone.
            timeout: Seconds for which it tries each frame. By default, the client's.
        """
        if buffer_bytes <= 0:
            raise BadInput("set buffer_bytes above 0")
        return Writer(self._open().writer(buffer_bytes, timeout))

    @contextmanager
    def hold(self, run: str) -> Iterator[None]:
        """Keeps `tier` from sealing the run, or any around it, until the block ends.

        Writers, stagings, transactions and open files hold their runs by themselves.
        """
        hold = self._open().hold(run)
        try:
            yield
        finally:
            hold.release()

    def retire(self, run: str) -> None:
        """Deletes every chunk under `run/`, for ever, without asking. Needs an admin's key."""
        self._open().retire(run)

    def seal(self, run: str) -> None:
        """Closes a run to new IDs, for ever, without asking. Needs an admin's key."""
        self._open().seal(run)

    def archive(
        self,
        run: str,
        place: str | os.PathLike[str],
        *,
        system_disk: bool = False,
        may_expire: bool = False,
        timeout: float = 60.0,
    ) -> None:
        """Seals a run, copies it to a folder or `s3://`, reads it back, and records that.

        It needs an admin's key. `timeout` is for each chunk. The flags are as for `evict`, and
        count when an evicted run is moved.
        """
        self._open().archive(run, os.fspath(place), system_disk, may_expire, timeout)

    def evict(
        self,
        run: str,
        *,
        system_disk: bool = False,
        may_expire: bool = False,
        timeout: float | None = None,
    ) -> None:
        """Verifies a run's archive and frees the run, without asking. Needs an admin's key.

        Args:
            system_disk: The only copy may lie on the root file system, or in memory.
            may_expire: The only copy may lie in a bucket whose lifecycle rule will delete it.
        """
        self._open().evict(run, system_disk, may_expire, timeout)

    def status(self) -> Status:
        """Says who leads, which servers are up, and how much they hold."""
        return Status(*self._open().status())

    def close(self) -> None:
        """Takes no more calls. The connection ends with the last of all that use it."""
        self._is_closed, connection, self._connection = True, self._connection, None
        if connection:
            _connections.stop_keeping(connection[2])

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _open(self) -> _native.Connection:
        self._check_not_closed()
        connection = self._connection
        if connection is None or connection[0] != os.getpid():
            shared = _connections.connect(self._settings, keep=self._is_copy)
            connection = os.getpid(), shared.connection.with_timeout(self._timeout), shared
            self._connection = connection
        return connection[1]

    def _check_not_closed(self) -> None:
        if self._is_closed:
            raise Closed("this client is closed; make another")


class Follower:
    """Gives each chunk under a prefix once, in commit order, which need not be the order of IDs.

    Iterating never ends, and waits out elections and cuts. It is for one thread at a time.
    """

    def __init__(self, native: _native.Follower) -> None:
        self._native = native
        self._has_warned, self._commits = False, Handover()

    @property
    def cursor(self) -> int:
        """Where another follower would go on from."""
        if self._commits.kept:
            _, _, before = self._commits.kept[0]
            return int(before)
        return self._native.cursor

    def poll(self, timeout: float | None = 0.0) -> Commit | None:
        """The next commit, or None if the cluster has no other after `timeout` seconds.

        If the cluster cannot be reached by then, it raises a `Transient` error. It may be called
        again, with nothing lost.
        """
        return self._commits.take(lambda taken: self._native.next(taken, timeout), self._commit)

    def _commit(self, taken: list[tuple[str, int, int]]) -> Commit:
        ((id, cursor, _),) = taken
        if self._native.may_repeat and not self._has_warned:
            self._has_warned = True
            words = "the cursor's exact place is lost, so earlier chunks may come again"
            warnings.warn(words, RuntimeWarning, stacklevel=4)
        return Commit(id, cursor)

    def __iter__(self) -> Follower:
        return self

    def __next__(self) -> Commit:
        commit = self.poll(None)
        assert commit is not None
        return commit
