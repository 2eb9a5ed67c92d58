"""A driver for fsspec, so that h5py, xarray, Zarr and Dask open `chunkcast://RUN/FILE`.

The storage options are the arguments of `Client`, or `client`. Needs the `fsspec` extra.
"""

from __future__ import annotations

import copy
import errno
import io
import os
import sys
import tempfile
import warnings
import weakref
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

from fsspec.spec import AbstractBufferedFile, AbstractFileSystem

from . import BadInput, Client, Conflict, NotFound, Record
from ._connections import Settings

__all__ = ["ChunkcastFileSystem"]

# Smaller reads go through a cache of such blocks. HDF5 makes many for each that brings pixels.
_BLOCK_BYTES = 64 << 10
_CACHED_BLOCKS = 256
_WRITE_BLOCK_BYTES = 4 << 20
_UPLOAD_THREADS = 32
_ZARR_METADATA = ("zarr.json", ".zarray", ".zgroup", ".zmetadata")

# The folder and drafts of each. They are no instance's, since Zarr makes instances of its own.
_transactions: dict[Settings, tuple[str, dict[str, Path]]] = {}
_draft_writers: weakref.WeakSet[_DraftWriter] = weakref.WeakSet()
os.register_at_fork(after_in_child=_transactions.clear)


class ChunkcastFileSystem(AbstractFileSystem):  # type: ignore[misc]
    """Paths are IDs, and runs are folders. A file is written once, and never deleted by itself.

    Within `with fs.transaction:`, the files that this process writes are drafts in a temporary
    folder, and may be rewritten or deleted. They are stored if the block ends with no exception.
    """

    protocol = "chunkcast"
    # Clients share their connections anyway, and a cached one would miss a change of environment.
    cachable = False

    def __init__(
        self,
        cluster: str | os.PathLike[str] | None = None,
        *,
        client: Client | None = None,
        asynchronous: bool = False,  # Zarr passes it to every driver.
        **options: Any,
    ) -> None:
        super().__init__()
        original = client or Client(cluster, **options)
        # A copy's connection outlasts it, so the next file that is opened by its URL finds it.
        self.client = client or copy.copy(original)
        self.client._open()

    @property
    def _draft_folder(self) -> str | None:
        return _transactions.get(self.client._settings, (None, {}))[0]

    @property
    def _drafts(self) -> dict[str, Path]:
        return _transactions.get(self.client._settings, (None, {}))[1]

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Any]:
        path = self._strip_protocol(path)
        entries = list({(it["name"], it["type"]): it for it in self._within(path)}.values())
        if path and not entries:
            entries = [self.info(path)]
        return entries if detail else [entry["name"] for entry in entries]

    def info(self, path: str, **_: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        if draft := self._drafts.get(path):
            return {"name": path, "type": "file", "size": draft.stat().st_size}
        with suppress(NotFound):
            return _file(self.client.locate(path)) if path else _folder(path)
        if next(self._within(path), None):
            return _folder(path)
        raise _absent(path)

    # fsspec's own take any error for absence, and a reader would then fill in for real data.
    def exists(self, path: str, **_: Any) -> bool:
        return self._type(path) is not None

    def isfile(self, path: str) -> bool:
        return self._type(path) == "file"

    def isdir(self, path: str) -> bool:
        return self._type(path) == "directory"

    def created(self, path: str) -> datetime:
        return datetime.fromtimestamp(self.info(path).get("mtime") or 0, timezone.utc)

    modified = created

    def cat_file(
        self, path: str, start: int | None = None, end: int | None = None, **_: Any
    ) -> bytes:
        path = self._strip_protocol(path)
        offset, length = self._range(path, start, end)
        if draft := self._drafts.get(path):
            with draft.open("rb") as file:
                file.seek(offset)
                return file.read(length)
        try:
            return self.client.get(path, offset, length)
        except NotFound:
            raise _absent(path) from None

    def cat_ranges(
        self,
        paths: list[str],
        starts: Any,
        ends: Any,
        max_gap: int | None = None,
        on_error: str = "return",
        **_: Any,
    ) -> list[Any]:
        """All at once. Only an absent file's error is ever returned rather than raised."""
        if self._drafts:
            return list(super().cat_ranges(paths, starts, ends, on_error=on_error))
        paths = self._strip_protocol(paths)
        starts, ends = (
            it if hasattr(it, "__len__") else [it] * len(paths) for it in (starts, ends)
        )
        ranges = [self._range(*it) for it in zip(paths, starts, ends, strict=True)]
        read = self.client.get_many(paths, ranges)
        if on_error == "raise" and None in read:
            raise _absent(paths[read.index(None)])
        return [_absent(path) if it is None else it for path, it in zip(paths, read, strict=True)]

    def cat(self, path: Any, recursive: bool = False, on_error: str = "raise", **kw: Any) -> Any:
        paths = self.expand_path(path, recursive=recursive)
        if not isinstance(path, list) and paths == [self._strip_protocol(path)]:
            return self.cat_file(paths[0], **kw)
        read = self.cat_ranges(paths, kw.get("start"), kw.get("end"))
        files = dict(zip(paths, read, strict=True))
        for name in [name for name, it in files.items() if not isinstance(it, bytes)]:
            if on_error == "omit" or recursive and self.isdir(name):
                del files[name]
            elif on_error == "raise":
                raise files[name]
        return files

    def _open(
        self, path: str, mode: str = "rb", block_size: int | None = None, **options: Any
    ) -> Any:
        if mode not in ("rb", "wb", "xb") and self._draft_folder is None:
            raise NotImplementedError(f"the mode {mode} needs a block `with fs.transaction:`")
        if path not in self._drafts and mode[0] != "w" and mode != "rb" and self.isfile(path):
            raise FileExistsError(errno.EEXIST, "a stored file never changes", path)
        if path in self._drafts:
            return self._open_draft(path, self._drafts[path], mode)
        if mode != "rb" and self._draft_folder:
            if mode[0] == "r":
                raise _absent(path)
            draft = Path(self._draft_folder, os.urandom(16).hex())
            file = self._open_draft(path, draft, mode)
            self._drafts[path] = draft
            return file
        if mode != "rb":
            return _File(self, path, mode, block_size or _WRITE_BLOCK_BYTES)
        if "cache_type" not in options:
            options |= {"cache_type": "blockcache", "cache_options": {"maxblocks": _CACHED_BLOCKS}}
        return _File(self, path, mode, block_size or _BLOCK_BYTES, **options)

    def _open_draft(self, path: str, draft: Path, mode: str) -> io.BufferedIOBase:
        if mode == "rb":
            return draft.open("rb")
        raw = _DraftWriter(draft, mode, path, self._drafts)
        return io.BufferedRandom(raw) if raw.readable() else io.BufferedWriter(raw)

    def cp_file(self, path1: str, path2: str, **_: Any) -> None:
        if not self.isdir(path1):
            with self.open(path1, "rb") as source, self.open(path2, "wb") as target:
                while block := source.read(_WRITE_BLOCK_BYTES):
                    target.write(block)

    def rm_file(self, path: str) -> None:
        path = self._strip_protocol(path)
        if draft := self._drafts.pop(path, None):
            draft.unlink()
        elif self.info(path)["type"] == "file":
            raise PermissionError(errno.EPERM, "a file goes only when its run is retired", path)

    @property
    @contextmanager
    def transaction(self) -> Iterator[None]:
        if self._draft_folder:
            raise RuntimeError("this file system is in a transaction already")
        with tempfile.TemporaryDirectory(prefix="chunkcast-") as folder:
            _transactions[self.client._settings] = folder, {}
            try:
                yield
                self._store_drafts()
            finally:
                del _transactions[self.client._settings]

    def _store_drafts(self) -> None:
        """Zarr takes an absent chunk for one of fill values, so what names chunks goes last."""
        for writer in list(_draft_writers):
            if not writer.closed and self._drafts.get(writer.path) == writer.name:
                raise BadInput(f"{writer.path} is still open, so no file of the block is stored")
        turns: dict[float, list[str]] = {}
        for path in self._drafts:
            is_metadata = path.rpartition("/")[2] in _ZARR_METADATA
            turns.setdefault(path.count("/") if is_metadata else float("inf"), []).append(path)
        with ThreadPoolExecutor(_UPLOAD_THREADS) as pool:
            for _, paths in sorted(turns.items(), reverse=True):
                list(pool.map(self._store_draft, paths))

    def _store_draft(self, path: str) -> None:
        with self._drafts[path].open("rb") as draft, _File(self, path, "wb", 1) as file:
            while block := draft.read(_WRITE_BLOCK_BYTES):
                file.write(block)

    def _type(self, path: str) -> str | None:
        try:
            return str(self.info(path)["type"])
        except FileNotFoundError:
            return None

    def _range(self, path: str, start: int | None, end: int | None) -> tuple[int, int | None]:
        start = start or 0
        if start < 0 or (end or 0) < 0:
            start, end, _ = slice(start, end).indices(self.size(path))
        return start, None if end is None else max(end - start, 0)

    def _within(self, path: str) -> Iterator[dict[str, Any]]:
        """The files and folders directly in a folder. A folder may come more than once."""
        prefix = f"{path}/" if path else ""
        for name in [name for name in list(self._drafts) if name.startswith(prefix)]:
            inner, slash, _ = name[len(prefix) :].partition("/")
            yield _folder(prefix + inner) if slash else self.info(name)
        after = None
        while True:
            page, after = self.client._open().page(prefix, after)
            for fields, _listed in page:
                inner, slash, _ = fields[0][len(prefix) :].partition("/")
                if inner:
                    yield _folder(prefix + inner) if slash else _file(Record(*fields))
            if after is None:
                return
            # An inner folder may hold millions.
            inner, slash, _ = after[len(prefix) :].partition("/")
            if slash and len((past := f"{prefix}{inner}/\U0010ffff").encode()) <= 256:
                after = max(after, past)


class _DraftWriter(io.FileIO):
    """It lies beneath any buffers, which are empty once it is closed."""

    def __init__(self, draft: Path, mode: str, path: str, drafts: dict[str, Path]) -> None:
        self.path, self._drafts, self._error_at_opening = path, drafts, sys.exc_info()[1]
        super().__init__(draft, mode)
        _draft_writers.add(self)

    def close(self) -> None:
        is_broken_off = not self.closed and sys.exc_info()[1] not in (None, self._error_at_opening)
        super().close()
        if is_broken_off and self._drafts.pop(self.path, None) is not None:
            _warn_not_stored(self.path, "was closed during an exception")


class _File(AbstractBufferedFile):  # type: ignore[misc]
    closed: bool

    def __init__(self, *arguments: Any, **options: Any) -> None:
        self._error_at_opening = sys.exc_info()[1]
        super().__init__(*arguments, **options)

    def readinto(self, buffer: Any) -> int:
        if memoryview(buffer).nbytes < self.blocksize or not self.readable():
            return int(super().readinto(buffer))
        count: int = self.fs.client.get_into(self.path, buffer, self.loc)
        self.loc += count
        return count

    def read(self, length: int | None = -1) -> bytes:
        length = self.size if length is None or length < 0 else length
        if length < self.blocksize or not self.readable():
            return bytes(super().read(length))
        data = self._fetch_range(self.loc, self.loc + length)
        self.loc += len(data)
        return data

    def _fetch_range(self, start: int, end: int) -> bytes:
        return bytes(self.fs.cat_file(self.path, start, end))

    def _initiate_upload(self) -> None:
        self._writer = self.fs.client._open().create(self.path, None)

    def _upload_chunk(self, final: bool = False) -> None:
        self._writer.write(self.buffer.getvalue())
        try:
            if final:
                self._writer.finish()
        except Conflict as error:
            words = "it holds other bytes; what rewrites files needs `with fs.transaction:`"
            raise FileExistsError(errno.EEXIST, words, self.path) from error

    def close(self) -> None:
        """Half a file would hold its name for ever, and wrappers do not pass their errors on."""
        if sys.exc_info()[1] not in (None, self._error_at_opening):
            self._give_up("was closed during an exception")
        super().close()

    def __del__(self) -> None:
        self._give_up("was not closed")

    def _give_up(self, why: str) -> None:
        if not self.closed and self.writable():
            _warn_not_stored(self.path, why)
        self.closed = True


def _warn_not_stored(path: str, why: str) -> None:
    warnings.warn(f"{path} {why}, and so is NOT stored", RuntimeWarning, stacklevel=3)


def _file(record: Record) -> dict[str, Any]:
    details = {"size": record.size, "blake3": record.digest, "mtime": record.committed_at}
    return {"name": record.id, "type": "file", **details}


def _folder(path: str) -> dict[str, Any]:
    return {"name": path, "type": "directory", "size": 0}


def _absent(path: str) -> FileNotFoundError:
    return FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)
