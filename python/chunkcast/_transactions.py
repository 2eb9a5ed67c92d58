"""fsspec's transactions, whose files are local drafts until the block ends, and direct uploads.

A transaction's file systems are its founder and those that its block makes. The block is known by
a context variable, which Zarr, Dask and asyncio pass on. A plain thread has none, so only the file
system that it uses says whose work it does. If that says nothing, its write is refused.
"""

from __future__ import annotations

import asyncio
import copy
import errno
import io
import itertools
import os
import shutil
import tempfile
import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path
from typing import Any, BinaryIO, Literal

from ._claims import folder_of
from ._client import Client
from ._errors import BadInput, Closed, Conflict
from ._native import Hold
from ._new_files import Target
from ._storing import LocalFile, is_zarr_metadata, report_dropped, store_together

# The end of a block waits so long for other threads to close their files, and then fails.
_CLOSING_SECONDS = 10.0

# The name of no process.
_NOWHERE = b"nowhere"
# Orders events within the process.
_tick = itertools.count().__next__
# The transactions within whose blocks this call began.
_blocks = ContextVar[tuple["Transaction", ...]]("blocks", default=())
# The program's thread, for which a thread of Zarr's or Dask's may be calling.
_thread = ContextVar[threading.Thread | None]("thread", default=None)


def _caller() -> threading.Thread:
    return _thread.get() or threading.current_thread()


def _is_in_an_event_loop() -> bool:
    with suppress(RuntimeError):
        return bool(asyncio.get_running_loop())
    return False


class _Process:
    def __init__(self, clusters_of_parent: Iterable[str] = ()) -> None:
        self.name = os.urandom(16)
        # Guards every transaction. It is reentrant, since a file may be collected at any moment.
        self.changed = threading.Condition()
        self.transactions: set[Transaction] = set()
        # Those that had a transaction when this process was forked.
        self.clusters_of_parent = set(clusters_of_parent)


def _start_afresh() -> None:
    global _process
    busy = {it.cluster for it in _process.transactions if it.is_running}
    _process = _Process(busy | _process.clusters_of_parent)


_process = _Process()
os.register_at_fork(after_in_child=_start_afresh)


class Member:
    """One file system's part in the transactions of its process."""

    def __init__(self, client: Client, *, is_made_for_another_thread: bool) -> None:
        # Zarr makes it in a loop of its own, for the thread that called Zarr.
        if not (is_made_for_another_thread or _thread.get() and _is_in_an_event_loop()):
            _thread.set(threading.current_thread())
        self.client = client
        self.cluster, self.key = os.path.realpath(client._settings.cluster), client._settings.key
        self._home, self._was_pickled_in_a_block = _process.name, False
        self._maker, self._made_at = _caller(), _tick()
        # The last transaction that it has founded or was made in, and the last such that failed.
        self._own = self._made_in = self._of_caller()
        self._failed: Transaction | None = None
        # A thread of their blocks may have made it.
        self._made_beside = [] if self._own else self._running()
        # The transactions whose drafts it has been shown, and the chunks that failed ones dropped.
        self._met: set[Transaction] = set()
        self._dropped: set[str] = set()

    @property
    def is_far_from_drafts(self) -> bool:
        """Whether it came from another process, during a transaction there."""
        had_drafts = self._was_pickled_in_a_block or self.cluster in _process.clusters_of_parent
        return had_drafts and self._home != _process.name

    def pickled(self) -> tuple[bytes | None, set[str]]:
        """What a copy passes to `leave`: where drafts are, and which chunks are gone."""
        home = _process.name if self._running() else None
        if self.is_far_from_drafts or self._is_of_a_failed_block():
            home = _NOWHERE
        return home, self._dropped_chunks().copy()

    def leave(self, home_of_drafts: bytes | None, dropped: set[str]) -> None:
        self._dropped = dropped
        if home_of_drafts:
            self._home, self._was_pickled_in_a_block = home_of_drafts, True
            if not self._running():
                self._home = _NOWHERE

    def is_in_a_block(self) -> bool:
        return self._of_caller() is not None

    def check_knows_drafts(self) -> None:
        if self.is_far_from_drafts:
            raise Closed(
                "this file system is a copy of one in a transaction, whose drafts it "
                "cannot reach; use threads within `fs.transaction`, or else `client.staging`"
            )

    def check_absent(self, path: str, shown: Iterable[str] = ()) -> None:
        """Raises if the caller may count on a draft that it has not been shown, at or in `path`."""
        self.check_knows_drafts()
        if self._is_of_a_failed_block():
            raise _gone(path)
        prefix = path and f"{path}/"
        with _process.changed:
            hidden = [] if self._seen() else [name for it in self._beside() for name in it.drafts]
        within = {it[len(prefix) :].partition("/")[0] for it in hidden if it.startswith(prefix)}
        if path in hidden or {prefix + it for it in within}.difference(shown):
            raise _outside(path)

    def check_unreadable(self, path: str) -> None:
        """`check_absent` for a read, in which Zarr would take a dropped chunk for fill values."""
        self.check_absent(path)
        if path in self._dropped_chunks():
            raise _gone(path)

    def open_draft(self, path: str) -> BinaryIO | None:
        """None if the cluster has the answer."""
        with _process.changed:
            if transaction := self._seen():
                if draft := transaction.drafts.get(path):
                    return draft.local.open("rb")
                if path in transaction.removed:
                    raise absent(path)
        return None

    def changes(self, prefix: str) -> dict[str, int | None]:
        """The sizes of the drafts under a prefix, and None for stored files that were removed."""
        with _process.changed:
            if not (transaction := self._seen()):
                return {}
            removed = dict.fromkeys(path for path in transaction.removed if path.startswith(prefix))
            drafts = transaction.drafts.copy().items()
            return removed | {path: it.size for path, it in drafts if path.startswith(prefix)}

    def is_drafting(self) -> bool:
        with _process.changed:
            return self._join() is not None

    def create(self, path: str, mode: str) -> Target:
        upload = Upload(self.client, path)  # It refuses a bad name.
        with _process.changed:
            if transaction := self._join():
                return Draft(transaction, self.client, path, mode)
        if mode not in ("wb", "xb"):
            raise NotImplementedError(f"the mode {mode} needs a block `with fs.transaction:`")
        return upload

    def remove_draft(self, path: str) -> bool:
        with _process.changed:
            if not (transaction := self._join()):
                return False
            transaction.emptied[path] = transaction.client_for(self.client)
            return transaction.forget(path)

    def remove_stored(self, path: str, *, may_come_again: bool) -> None:
        with _process.changed:
            if transaction := self._join():
                transaction.emptied.pop(path, None)
            if not (transaction and may_come_again):
                raise _undeletable(path)
            transaction.removed.add(path)

    @contextmanager
    def transaction(self) -> Iterator[None]:
        process, outer, transaction = _process, _blocks.get(), Transaction(self)
        outcome: Literal["stored", "failed"] = "failed"
        try:
            with process.changed:
                if (last := self._seen()) and last.key == self.key:
                    raise RuntimeError("this file system is in a transaction already")
                if (last := self._of_caller()) and last.state == "failed":
                    raise _late()
                if self._own and self._own.state == "failed":
                    self._failed = self._own
                self._own, self._home = transaction, process.name
                self._made_in, self._made_beside = None, []
                process.transactions.add(transaction)
            _thread.set(transaction.owner)
            _blocks.set((*(it for it in outer if it.state != "stored"), transaction))
            try:
                yield
            except BaseException as error:
                if process is _process and (path := min(transaction.drafts.copy(), default=None)):
                    report_dropped(f"the transaction of {path}", error)
                raise
            if process is not _process:
                raise Closed("a transaction does not survive fork; its drafts are the parent's")
            transaction.store()
            outcome = "stored"
        finally:
            # First, so that a second Ctrl-C cannot leave the process in the transaction.
            transaction.state = outcome
            _blocks.set(outer)
            if process is _process:
                transaction.clean_up()

    def _running(self) -> list[Transaction]:
        running = _process.transactions.copy()
        return [it for it in running if it.is_running and it.cluster == self.cluster]

    def _of_caller(self) -> Transaction | None:
        """The innermost of its own key, or else of any on its cluster, unless that is stored."""
        blocks = [
            it
            for it in reversed(_blocks.get())
            if it.cluster == self.cluster and it.process is _process and it.state != "stored"
        ]
        return max(blocks, key=lambda it: it.key == self.key, default=None)

    def _seen(self) -> Transaction | None:
        """The transaction whose drafts this call finds."""
        transaction = self._of_caller() or self._own
        if not (transaction and transaction.is_running):
            return None
        if transaction not in self._met:
            self._dropped_chunks()
            self._met.add(transaction)
        return transaction

    def _is_of_a_failed_block(self) -> bool:
        """What such a block has opened, such as an array, may count on drafts that are gone."""
        return any(it and it.state == "failed" for it in (self._of_caller(), self._made_in))

    def _dropped_chunks(self) -> set[str]:
        with _process.changed:
            for transaction in [it for it in self._met if not it.is_running]:
                self._dropped |= transaction.dropped_chunks()
                self._met.discard(transaction)
        return self._dropped

    def _beside(self) -> list[Transaction]:
        """Those that run, unless another thread made this for itself before they began."""
        return [
            it
            for it in self._running()
            if not (self._made_at < it.began_at and self._maker is _caller() is not it.owner)
        ]

    def _join(self) -> Transaction | None:
        """The transaction that this write belongs to. The caller holds the lock."""
        self.check_knows_drafts()
        while (transaction := self._seen()) and transaction.state == "storing":
            if threading.current_thread() is transaction.owner:
                raise Closed("the transaction is being stored, and takes no more files")
            _process.changed.wait(1)
        if self._is_of_a_failed_block():
            raise _late()
        if block := self._of_caller():
            return block
        for it in self._own, self._failed, *self._made_beside:
            if it and it.state == "failed" and it.owner is not _caller():
                raise _late()
        if not transaction and self._beside():
            raise _outside("this write")
        return transaction


class Transaction:
    """The drafts of one block."""

    def __init__(self, founder: Member) -> None:
        self.state: Literal["open", "storing", "stored", "failed"] = "open"
        self._client: Client | None = founder.client
        self.process, self.cluster, self.key = _process, founder.cluster, founder.key
        self.owner, self.began_at = threading.current_thread(), _tick()
        # Those that were closed whole, and those that are being written.
        self.drafts: dict[str, Draft] = {}
        self.open: set[Draft] = set()
        # Files that the program may count on, though they are lost. Each fails the block.
        self.lost: set[str] = set()
        # Stored files that count as deleted. Each must be written again, with the same bytes.
        self.removed: set[str] = set()
        # Names that it has deleted and that held nothing. Zarr writes fill values so.
        self.emptied: dict[str, Client] = {}
        self._dropped: set[str] | None = None
        # On the run of each folder that it has written in.
        self.holds: dict[str, Hold | None] = {}
        # A `TemporaryDirectory` would be deleted by the exit of a forked child.
        self.folder = Path(tempfile.mkdtemp(prefix="chunkcast-"))

    @property
    def is_running(self) -> bool:
        return self.state in ("open", "storing") and self.process is _process

    def dropped_chunks(self) -> set[str]:
        """If it has failed, the drafts within the Zarr arrays or groups that it made."""
        if self._dropped is None:
            names = self.drafts.copy() if self.state == "failed" else {}
            roots = tuple({folder_of(it) for it in names if is_zarr_metadata(it)})
            chunks = (it for it in names if not is_zarr_metadata(it))
            self._dropped = {it for it in chunks if it.startswith(roots)}
        return self._dropped

    def client_for(self, writer: Client) -> Client:
        """The block's timeout and rate limit count, but no key lends its rights to another."""
        return writer._settings.key == self.key and self._client or copy.copy(writer)

    def forget(self, path: str) -> bool:
        """Deletes a draft, and says whether there was one."""
        was_lost = path in self.lost
        self.lost.discard(path)
        if draft := self.drafts.pop(path, None):
            draft.local.unlink()
        return was_lost or draft is not None

    def store(self) -> None:
        with _process.changed:
            self.state = "storing"
            _process.changed.wait_for(
                lambda: all(it.opener is self.owner for it in self.open.copy()), _CLOSING_SECONDS
            )
            if still_open := sorted(self.open, key=lambda it: it.path):
                for draft in still_open:
                    draft.is_reported = draft.opener is self.owner
                path = still_open[0].path
                raise BadInput(f"{path} is still open, so no file of the block is stored")
        if self.lost:
            path = min(self.lost)
            raise BadInput(f"{path} was not closed whole, so no file of the block is stored")
        if gone := self.removed - self.drafts.keys():
            raise _undeletable(min(gone))
        files = [LocalFile(it.client, id, it.local) for id, it in self.drafts.items()]
        empty = [(client, id) for id, client in self.emptied.items() if id not in self.drafts]
        try:
            store_together(files, empty)
        except Conflict as error:
            raise FileExistsError(errno.EEXIST, str(error), error.args[-1]) from error

    def clean_up(self) -> None:
        with _process.changed:
            _process.transactions.discard(self)
            self.holds.clear()
            self.dropped_chunks()
            self.drafts, self.removed, self.emptied, self._client = {}, set(), {}, None
            _process.changed.notify_all()
        shutil.rmtree(self.folder, ignore_errors=True)


class Draft:
    """A target in a transaction's folder. An earlier draft stays until its rewrite is whole."""

    def __init__(self, transaction: Transaction, client: Client, path: str, mode: str) -> None:
        self._transaction, self.path, self.size = transaction, path, 0
        self.opener, self.is_reported = threading.current_thread(), False
        self.client = transaction.client_for(client)
        if (folder := folder_of(path)) not in transaction.holds:
            transaction.holds[folder] = self.client._open().hold_around(f"{folder}_")
        if mode[0] != "w" and path in transaction.lost:
            raise BadInput(f"{path} was not closed whole; write it from its beginning")
        if mode[0] != "w" and any(it.path == path for it in transaction.open.copy()):
            raise BadInput(f"{path} is open for writing already; close it first")
        earlier = None if mode[0] == "w" else transaction.drafts.get(path)
        self._is_in_place = earlier is not None
        self.local: Path = earlier.local if earlier else transaction.folder / os.urandom(16).hex()
        self.raw = io.FileIO(self.local, mode)
        transaction.open.add(self)

    def commit(self) -> None:
        self.raw.close()
        transaction = self._transaction
        with _process.changed:
            if not transaction.is_running:
                if self.is_reported:
                    return
                raise Closed(f"{self.path} is NOT stored, since its transaction has failed")
            self.size = self.local.stat().st_size
            if not self._is_in_place:
                transaction.forget(self.path)
            transaction.drafts[self.path] = self
            transaction.open.discard(self)
            _process.changed.notify_all()

    def discard(self, *, is_known: bool) -> None:
        transaction = self._transaction
        with _process.changed:
            current = transaction.drafts.get(self.path)
            if current and current.local == self.local:
                del transaction.drafts[self.path]
                is_known = False
            if not is_known:
                transaction.lost.add(self.path)
            self.local.unlink(missing_ok=True)
            transaction.open.discard(self)
            _process.changed.notify_all()


class Upload(io.RawIOBase):
    """A target in the cluster, where the file has no name until it is committed."""

    def __init__(self, client: Client, path: str) -> None:
        self._path, self._size, self._writer = path, 0, client._open().create(path, None)

    @property
    def raw(self) -> io.RawIOBase:
        return self

    def write(self, data: Any) -> int:
        self._writer.write(data)
        self._size += len(data)
        return len(data)

    def tell(self) -> int:
        return self._size

    def commit(self) -> None:
        try:
            self._writer.finish()
        except Conflict as error:
            raise _taken(self._path) from error

    def discard(self, *, is_known: bool) -> None:
        del self._writer


def absent(path: str) -> FileNotFoundError:
    return FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)


def _taken(path: str) -> FileExistsError:
    words = "it holds other bytes; only a draft of `with fs.transaction:` can be rewritten"
    return FileExistsError(errno.EEXIST, words, path)


def _undeletable(path: str) -> PermissionError:
    return PermissionError(errno.EPERM, "a file goes only when its run is retired", path)


def _late() -> Closed:
    return Closed(
        "this write may be a late one of a transaction that failed; "
        "write again through a new file system"
    )


def _gone(path: str) -> Closed:
    return Closed(
        f"{path} may have been a draft of a transaction that failed; "
        "make the data again, through a new file system"
    )


def _outside(what: str) -> Closed:
    return Closed(
        f"{what} may belong to a running transaction, but its file system does not; give the "
        "thread one of the block's, or let it make its own before the block"
    )
