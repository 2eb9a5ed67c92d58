"""fsspec's transactions, whose files are local drafts until the block ends, and direct uploads."""

from __future__ import annotations

import copy
import errno
import io
import os
import shutil
import tempfile
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from typing import Any, BinaryIO, Literal

from ._client import Client
from ._errors import BadInput, Closed, Conflict, NotFound
from ._new_files import Target
from ._origins import (
    Origin,
    blocks_in_hand,
    current_origin,
    pass_origins_to_threads,
    queued_at,
    tick,
)

_READ_BYTES = 4 << 20
_UPLOAD_THREADS = 32
# The end of a block waits so long for other threads to close their files, and then fails.
_CLOSING_SECONDS = 10.0
_ZARR_METADATA = ("zarr.json", ".zarray", ".zgroup", ".zattrs", ".zmetadata")


class _Process:
    """Transactions are the process's and no file system's, since Zarr makes its own of those."""

    def __init__(self, clusters_of_parent: Iterable[str] = ()) -> None:
        self.name = os.urandom(16)
        # Guards every transaction. It is reentrant, since a file may be collected at any moment.
        self.changed = threading.Condition()
        # The latest for each cluster and key.
        self.transactions: dict[tuple[str, str | None], Transaction] = {}
        # Those that had a transaction when this process was forked.
        self.clusters_of_parent = set(clusters_of_parent)


def _start_afresh() -> None:
    global _process
    busy = {cluster for (cluster, _), it in _process.transactions.items() if it.is_running}
    _process = _Process(busy | _process.clusters_of_parent)


_process = _Process()
os.register_at_fork(after_in_child=_start_afresh)


class Member:
    """One file system's part in the transactions of its process."""

    def __init__(self, client: Client) -> None:
        self.client = client
        self._cluster, self._key = os.path.realpath(client._settings.cluster), client._settings.key
        self._home, self._made_at = _process.name, tick()
        self._maker = current_origin.get().thread or threading.current_thread()
        self._was_pickled_in_a_block = False
        self._made_by = current_origin.get().blocks
        # The block that it was made in, until a later one takes it up.
        self._made_in = self._running()
        # The last block that it was part of and that failed.
        self.last_failed: Transaction | None = None

    @property
    def is_far_from_drafts(self) -> bool:
        """Whether it came from another process, during a transaction there."""
        had_drafts = self._was_pickled_in_a_block or self._cluster in _process.clusters_of_parent
        return had_drafts and self._home != _process.name

    def home_of_drafts(self) -> bytes | None:
        """What a pickled copy passes to `leave`."""
        if self.is_far_from_drafts:
            return self._home
        return _process.name if self._running() else None

    def leave(self, home_of_drafts: bytes) -> None:
        self._home, self._was_pickled_in_a_block = home_of_drafts, True

    def check_knows_drafts(self) -> None:
        if self.is_far_from_drafts:
            raise Closed(
                "this file system came from a transaction of another process, whose drafts it "
                "cannot reach; within `fs.transaction`, use threads"
            )

    def open_draft(self, path: str) -> BinaryIO | None:
        """None if the cluster has the answer."""
        with _process.changed:
            if transaction := self._seen():
                if path in transaction.removed and not self._sees_removals(transaction):
                    return None
                if draft := transaction.drafts.get(path):
                    return draft.local.open("rb")
                if path in transaction.removed:
                    raise absent(path)
        return None

    def version_of_draft(self, path: str) -> int | None:
        """It changes whenever a file with that name is closed."""
        with _process.changed:
            draft = (transaction := self._seen()) and transaction.drafts.get(path)
            return draft.closed_at if draft else None

    def changes(self, prefix: str) -> dict[str, int | None]:
        """The sizes of the drafts under a prefix, and None for stored files that were removed."""
        with _process.changed:
            if not (transaction := self._seen()):
                return {}
            removed = dict.fromkeys(path for path in transaction.removed if path.startswith(prefix))
            drafts = transaction.drafts.copy().items()
            sizes = {path: it.size for path, it in drafts if path.startswith(prefix)}
            if self._sees_removals(transaction):
                return removed | sizes
            return {path: size for path, size in sizes.items() if path not in removed}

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
            transaction = self._join()
            return transaction is not None and transaction.forget(path)

    def remove_stored(self, path: str, *, may_come_again: bool) -> None:
        with _process.changed:
            transaction = self._join()
            if not (transaction and may_come_again):
                raise _undeletable(path)
            transaction.removed.add(path)

    @contextmanager
    def transaction(self) -> Iterator[None]:
        process, outer, transaction = _process, current_origin.get(), Transaction(self)
        outcome: Literal["stored", "failed"] = "failed"
        try:
            with process.changed:
                last = process.transactions.get((self._cluster, self._key))
                if last and last.is_running:
                    raise RuntimeError("this file system is in a transaction already")
                process.transactions[self._cluster, self._key] = transaction
                pass_origins_to_threads()
            self._home, self._made_in = process.name, None
            blocks = (*(it for it in outer.blocks if it.state != "stored"), transaction)
            current_origin.set(Origin(blocks, outer.left_at, transaction.owner))
            yield
            if process is not _process:
                raise Closed("a transaction does not survive fork; its drafts are the parent's")
            transaction.store()
            outcome = "stored"
        finally:
            # First, so that a second Ctrl-C cannot leave the process in the transaction.
            transaction.state = outcome
            if process is _process:
                transaction.clean_up()
            current_origin.set(replace(outer, left_at=tick()))

    def _running(self) -> Transaction | None:
        """That of its own key, or else any on its cluster."""
        running = [it for it in self._latest() if it.is_running]
        return max(running, key=lambda it: it.key == self._key, default=None)

    def _seen(self) -> Transaction | None:
        """The transaction whose drafts this thread's read finds."""
        running = self._running()
        is_outside = running and self._stays_out_of(running) and not running.is_at_work_here()
        return None if is_outside else running

    def _sees_removals(self, transaction: Transaction) -> bool:
        """What a block has opened keeps the block's view, whichever thread it is handed to."""
        return transaction in self._made_by or transaction.is_at_work_here()

    def _latest(self) -> list[Transaction]:
        latest = _process.transactions.copy().items()
        return [it for (cluster, _), it in latest if cluster == self._cluster]

    def _join(self) -> Transaction | None:
        """The transaction that this thread's write belongs to. The caller holds the lock."""
        self.check_knows_drafts()
        thread, origin = threading.current_thread(), current_origin.get()
        while (transaction := self._running()) and not self._stays_out_of(transaction):
            if transaction.state == "open":
                break
            if thread is transaction.owner:
                raise Closed("the transaction is being stored, and takes no more files")
            _process.changed.wait(1)
        else:
            transaction = None
        if self._is_stray(transaction):
            raise Closed(
                "this write may belong to a transaction that failed, none of whose files is "
                "stored; write them again in a new one, which starts its threads or uses a pool"
            )
        if transaction:
            transaction.members.add(self)
            transaction.workers.add(origin.worker)
            if self._made_in is not transaction:
                self._made_in = None
        return transaction

    def _is_stray(self, joining: Transaction | None) -> bool:
        """Whether this write may go on with the work of a block that has failed."""
        origin = current_origin.get()
        if any(it.state == "failed" and not self._stays_out_of(it) for it in origin.blocks):
            return True
        if joining in origin.blocks:
            return False
        # Work can also come through a queue, which does not say where it began.
        if self._made_in and self._made_in.failed_unseen_by(origin):
            return True
        failed = self.last_failed
        if failed and failed.may_have_queued(self, origin) and not self._stays_out_of(failed):
            return True
        return not joining and any(
            it.left_behind(self, origin) and not self._stays_out_of(it) for it in self._latest()
        )

    def _stays_out_of(self, transaction: Transaction) -> bool:
        """Whether another thread made it for itself before the block, and now writes through it."""
        origin = current_origin.get()
        callers = threading.current_thread(), origin.thread, origin.submitter
        is_private = self._maker in callers and self._maker is not transaction.owner
        is_part = self._made_at > transaction.began_at or self in transaction.members
        is_called_by_block = transaction in origin.blocks and not origin.is_handed
        return is_private and not is_part and not is_called_by_block


class Transaction:
    """The drafts of one block."""

    def __init__(self, founder: Member) -> None:
        self.state: Literal["open", "storing", "stored", "failed"] = "open"
        self.client: Client | None = founder.client
        self.key, self.owner = founder.client._settings.key, threading.current_thread()
        # Those that were closed whole, and those that are being written.
        self.drafts: dict[str, Draft] = {}
        self.open: set[Draft] = set()
        # Files that the program may count on, though they are lost. Each fails the block.
        self.lost: set[str] = set()
        # Stored files that count as deleted. Each must be written again, with the same bytes.
        self.removed: set[str] = set()
        self.members = weakref.WeakSet([founder])
        self.workers = weakref.WeakSet[Origin | threading.Thread]()
        self.began_at, self._ended_at = tick(), float("inf")
        self._threads_at_end: weakref.WeakSet[threading.Thread] | None = None
        # A `TemporaryDirectory` would be deleted by the exit of a forked child.
        self.folder = Path(tempfile.mkdtemp(prefix="chunkcast-"))

    @property
    def is_running(self) -> bool:
        return self.state in ("open", "storing")

    def is_at_work_here(self) -> bool:
        """Whether the caller began within the block, or has written in it."""
        origin = current_origin.get()
        return self in origin.blocks or origin.worker in self.workers

    def failed_unseen_by(self, origin: Origin) -> bool:
        return self.state == "failed" and origin.left_at < self._ended_at

    def left_behind(self, member: Member, origin: Origin) -> bool:
        """Whether it has failed, and a caller that began outside it may still be at its work."""
        thread = origin.thread or threading.current_thread()
        was_there = self._threads_at_end is None or thread in self._threads_at_end
        has_own_blocks = origin.left_at > 0 and not origin.is_handed
        may_serve_it = was_there and member in self.members and not has_own_blocks
        return self.failed_unseen_by(origin) and (origin.worker in self.workers or may_serve_it)

    def may_have_queued(self, member: Member, origin: Origin) -> bool:
        """The same after a later block has begun, whose own work must not be refused."""
        thread = origin.thread or threading.current_thread()
        is_known = origin.submitter is not None or thread is threading.main_thread()
        holds_failed_item = any(it.state == "failed" for it in blocks_in_hand())
        may_be_late = queued_at.get() < self._ended_at or holds_failed_item
        return not is_known and may_be_late and self.left_behind(member, origin)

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
        # Zarr takes an absent chunk for one of fill values. So even a new chunk changes a stored
        # array, and what names chunks must go last.
        _in_threads(Draft.check, self.drafts.values())
        turns: dict[float, list[Draft]] = {}
        for path, draft in self.drafts.items():
            # Zarr 2 takes absent attributes for none.
            is_late = is_zarr_metadata(path) and not path.endswith("/.zattrs")
            turns.setdefault(path.count("/") if is_late else float("inf"), []).append(draft)
        for turn in sorted(turns, reverse=True):
            _in_threads(Draft.store, turns[turn])

    def clean_up(self) -> None:
        with _process.changed:
            self._ended_at = tick()
            self._threads_at_end = weakref.WeakSet(threading.enumerate())
            if self.state == "failed":
                for member in self.members:
                    member.last_failed = self
            self.drafts, self.removed, self.client = {}, set(), None
            _process.changed.notify_all()
        shutil.rmtree(self.folder, ignore_errors=True)


class Draft:
    """A target in a transaction's folder. An earlier draft stays until its rewrite is whole."""

    def __init__(self, transaction: Transaction, client: Client, path: str, mode: str) -> None:
        self._transaction, self.path, self.size = transaction, path, 0
        self.opener, self.is_reported, self.closed_at = threading.current_thread(), False, 0
        # The block's timeout and rate limit count, but no key lends its rights to another.
        of_block = transaction.client if client._settings.key == transaction.key else None
        self._client = of_block or copy.copy(client)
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
            self.size, self.closed_at = self.local.stat().st_size, tick()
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

    def check(self) -> None:
        """Raises if its name holds other bytes."""
        with suppress(NotFound), self.local.open("rb") as file:
            pieces = self._client.stream(self.path)
            if any(piece != file.read(len(piece)) for piece in pieces) or file.read(1):
                raise _taken(self.path)

    def store(self) -> None:
        upload = Upload(self._client, self.path)
        with self.local.open("rb") as file:
            shutil.copyfileobj(file, upload, _READ_BYTES)
        upload.commit()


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


def is_zarr_metadata(path: str) -> bool:
    return path.rpartition("/")[2] in _ZARR_METADATA


def absent(path: str) -> FileNotFoundError:
    return FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)


def _taken(path: str) -> FileExistsError:
    words = "it holds other bytes; only a draft of `with fs.transaction:` can be rewritten"
    return FileExistsError(errno.EEXIST, words, path)


def _undeletable(path: str) -> PermissionError:
    return PermissionError(errno.EPERM, "a file goes only when its run is retired", path)


def _in_threads(work: Callable[[Draft], None], drafts: Iterable[Draft]) -> None:
    """Stops at the first error. A `ThreadPoolExecutor` takes no work once the exit has begun."""
    waiting, errors, helpers = list(drafts)[::-1], list[BaseException](), []

    def work_off() -> None:
        try:
            while not errors:
                try:
                    draft = waiting.pop()
                except IndexError:
                    return
                work(draft)
        except BaseException as error:
            errors.append(error)

    try:
        # An exit handler may be unable to start threads.
        with suppress(RuntimeError):
            for _ in waiting[1:_UPLOAD_THREADS]:
                (helper := threading.Thread(target=work_off)).start()
                helpers.append(helper)
        work_off()
    finally:
        waiting.clear()
        for helper in helpers:
            helper.join()
    if errors:
        # Ctrl-C goes before any failure.
        raise min(errors, key=lambda error: isinstance(error, Exception))
