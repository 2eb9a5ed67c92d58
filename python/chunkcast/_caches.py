"""Files that are written through fsspec's caches, as with `simplecache::chunkcast://`.

A cache's copy of an ID outlasts the process, so it only ever holds what was read from the cluster.
"""

from __future__ import annotations

import errno
import functools
import os
import shutil
from contextlib import suppress
from pathlib import Path
from typing import Any

from fsspec.implementations import cached
from fsspec.implementations.dirfs import DirFileSystem

from ._new_files import NewFile, wrap_codecs

_LocalTempFile = cached.LocalTempFile
# No file of a cache has this suffix.
_LOST = ".was-not-closed-whole"


@functools.cache
def wrap_caches() -> None:
    """Has the caches give a new file of ours. Their own is uploaded however it is closed."""
    cached.LocalTempFile = _AnyCachedFile
    kind = cached.WholeFileCacheFileSystem
    plain_open, plain_commit = kind.open_many, kind.commit_many

    # For `fsspec.open_files`, a cache would upload each file before it has flushed or closed it.
    def open_many(cache: Any, open_files: Any, **options: Any) -> Any:
        if "r" in open_files.mode or not _is_ours(cache):
            return plain_open(cache, open_files, **options)
        return [it.open() for it in open_files]

    def commit_many(cache: Any, open_files: Any) -> None:
        if _is_ours(cache):
            for file in open_files:
                file.close()
        else:
            plain_commit(cache, open_files)

    kind.open_many, kind.commit_many = open_many, commit_many
    _show_drafts(kind)
    _show_drafts(cached.SimpleCacheFileSystem)
    _end_transactions()


def unwrap(fs: Any, path: str) -> tuple[Any, str]:
    """The innermost file system, and its name for the path."""
    while (inner := getattr(fs, "sync_fs", getattr(fs, "fs", None))) is not None:
        fs, path = inner, fs._join(path) if isinstance(fs, DirFileSystem) else path
    return fs, path


def _is_ours(cache: Any) -> bool:
    # The last may be no driver of fsspec's, but a file system that one wraps.
    return getattr(unwrap(cache, "")[0], "protocol", None) == "chunkcast"


def _show_drafts(kind: Any) -> None:
    """Has a cache read a draft where it lies, and so keep no copy of it."""
    plain = kind._check_file

    def check_file(cache: Any, path: str) -> Any:
        draft = _draft_of(cache, cache._strip_protocol(path)) if _is_ours(cache) else None
        if draft is None:
            return plain(cache, path)
        details = {"original": path, "fn": draft, "blocks": True}
        return draft if kind is cached.SimpleCacheFileSystem else (details, draft)

    kind._check_file = check_file


def _draft_of(cache: Any, path: str) -> str | None:
    """Its local file, in the cache's transaction or in the driver's."""
    if cache._intrans:
        for file in cache.transaction.files.copy():
            if file.path == path and os.path.exists(file.fn):
                return str(file.fn)
    driver, path = unwrap(cache, path)
    with suppress(FileNotFoundError):
        if draft := driver._member.open_draft(driver._strip_protocol(path)):
            with draft:
                return str(draft.name)
    return None


def _end_transactions() -> None:
    """A cache whose upload fails would stay in its transaction, and store no later file."""
    plain = cached.WriteCachedTransaction.complete

    def complete(transaction: Any, commit: bool = True) -> None:
        cache, files = transaction.fs, list(transaction.files)
        try:
            plain(transaction, commit)
        finally:
            if _is_ours(cache):
                cache._intrans, cache._transaction = False, None
                for file in files:
                    Path(file.fn).unlink(missing_ok=True)

    cached.WriteCachedTransaction.complete = complete


def _own_file(cache: Any, path: str, mode: str, copy: str, is_deferred: bool) -> str:
    """Where to write, beside the cache's `copy`. The openings in its transaction share one file."""
    suffix = f".{os.urandom(8).hex()}"
    if is_deferred:
        suffix = vars(cache.transaction).setdefault("_chunkcast_suffix", suffix)
    if mode[0] != "w" and (found := cache._check_file(path)):
        if mode[0] == "x":
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)
        if (earlier := found[1] if isinstance(found, tuple) else found) != copy + suffix:
            shutil.copyfile(earlier, copy + suffix)
    return copy + suffix


class _AnyCachedFile(_LocalTempFile):  # type: ignore[misc, valid-type]
    def __new__(cls, fs: Any, path: str, *arguments: Any, **options: Any) -> Any:
        mode, is_deferred = options.get("mode", "wb"), not options.get("autocommit", True)
        if not _is_ours(fs) or "b" not in mode:
            return super().__new__(cls)
        wrap_codecs()
        if copy := options.get("fn"):
            options["fn"] = _own_file(fs, path, mode, copy, is_deferred)
        return _CachedFile(_LocalTempFile(fs, path, *arguments, **options))


class _CachedFile(NewFile):
    """It has what the caches ask of their own files."""

    size = None

    def __init__(self, local: Any) -> None:
        self.fn = self.name = local.fn
        self.commit = (lambda: None) if local.autocommit else local.commit
        super().__init__(local.path, local.mode, _Cached(local))

    def fileno(self) -> int:
        self.flush()
        return self._raw.fileno()


class _Cached:
    """A target in a cache's folder. The cache uploads it at once, or when its transaction ends."""

    def __init__(self, local: Any) -> None:
        self._local, self.raw = local, local.fh.raw

    def commit(self) -> None:
        local = self._local
        local.close()
        if local.autocommit:
            os.remove(local.fn)
        if "w" in local.mode:
            self._withdraw(local.fn + _LOST)

    def discard(self, *, is_known: bool) -> None:
        local = self._local
        Path(local.fn).unlink(missing_ok=True)
        # Otherwise the transaction fails for want of the file.
        if is_known and len(openings := self._withdraw(local.fn)) > 1:
            # What was closed earlier has gone too. It comes first, so that nothing is stored.
            openings[0].fn += _LOST
            local.fs.transaction.files.insert(0, openings[0])

    def _withdraw(self, name: str) -> list[Any]:
        """Takes each opening of a local file out of the cache's transaction, if there is one."""
        if self._local.autocommit or not self._local.fs._intrans:
            return []
        waiting = self._local.fs.transaction.files
        for file in (openings := [it for it in waiting if it.fn == name]):
            waiting.remove(file)
        return openings
