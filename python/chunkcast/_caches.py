"""Files that are written through fsspec's caches, as with `simplecache::chunkcast://`.

A cache's copy of an ID outlasts the process, so it only ever holds what was read from the cluster.
"""

from __future__ import annotations

import errno
import functools
import os
import shutil
import threading
import weakref
from contextlib import suppress
from contextvars import ContextVar
from pathlib import Path
from typing import Any

from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.implementations import cached
from fsspec.implementations.dirfs import DirFileSystem

from ._errors import BadInput
from ._new_files import NewFile, wrap_codecs

_LocalTempFile = cached.LocalTempFile
# No file of a cache has this suffix.
_LOST = ".was-not-closed-whole"
# Where the caches over this driver keep their copies.
_folders: set[str] = set()
# Which version of a draft each copy has. One that is forgotten is made again.
_versions: dict[Path, int | None] = {}
_MAX_VERSIONS = 4096
# New files, each by its ID and its local name. Every thread can have a cache of its own.
_writers = weakref.WeakValueDictionary[tuple[str, str], NewFile]()
# What one opening has found. It looks several times, and the draft's block may end in between.
_found = ContextVar[dict[str, str] | None]("found", default=None)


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


def _id_of(cache: Any, path: str) -> str:
    driver, id = unwrap(cache, cache._strip_protocol(path))
    return str(driver._strip_protocol(id))


def _is_ours(cache: Any) -> bool:
    # The last may be no driver of fsspec's, but a file system that one wraps.
    return getattr(unwrap(cache, "")[0], "protocol", None) == "chunkcast"


def is_a_caches_copy(local: Path) -> bool:
    return os.path.abspath(local.parent) in _folders


def _show_drafts(kind: Any) -> None:
    """Has a cache keep what it reads of a draft apart from its copy of that ID."""
    plain_check, plain_fetch = kind._check_file, kind._get_cached_file_before_open
    plain_open = kind._open

    def find(cache: Any, path: str) -> str | None:
        if (found := _found.get()) is None:
            return _draft_of(cache, path)
        if path not in found and (draft := _draft_of(cache, path)):
            found[path] = draft
        return found.get(path)

    def open_file(cache: Any, *arguments: Any, **options: Any) -> Any:
        before = _found.set({})
        try:
            return plain_open(cache, *arguments, **options)
        finally:
            _found.reset(before)

    def check_file(cache: Any, path: str) -> Any:
        draft = find(cache, path)
        if draft is None:
            return plain_check(cache, path)
        details = {"original": path, "fn": draft, "blocks": True}
        return draft if kind is cached.SimpleCacheFileSystem else (details, draft)

    def fetch(cache: Any, path: str, **options: Any) -> None:
        if find(cache, path) is None:
            plain_fetch(cache, path, **options)

    kind._check_file, kind._get_cached_file_before_open = check_file, fetch
    kind._open = open_file


def _draft_of(cache: Any, path: str) -> str | None:
    """A local file with its bytes, if it is in the cache's transaction or in the driver's."""
    if not _is_ours(cache):
        return None
    _folders.add(os.path.abspath(cache.storage[-1]))
    path = cache._strip_protocol(path)
    if cache._intrans:
        for file in cache.transaction.files.copy():
            if file.path == path and os.path.exists(file.fn):
                return str(file.fn)
    driver, id = unwrap(cache, path)
    id = driver._strip_protocol(id)
    with suppress(FileNotFoundError):
        if driver._member.version_of_draft(id):
            # An older version must not replace a newer one.
            with _copying:
                version, draft = driver._member.version_of_draft(id), driver._member.open_draft(id)
                return draft and _snapshot(cache, path, draft, version)
    return None


def _snapshot(cache: Any, path: str, draft: Any, version: int | None) -> str:
    """A draft goes when it is rewritten, so the cache has a folder of copies for each block."""
    local = Path(cache.storage[-1], Path(draft.name).parent.name, cache._mapper(path))
    with draft:
        if _versions.get(local, 0) != version or not local.exists():
            local.parent.mkdir(parents=True, exist_ok=True)
            codec = get_compression(path, cache.compression)
            copy = local.with_name(os.urandom(16).hex())
            with copy.open("wb") as target:
                shutil.copyfileobj(compr[codec](draft, mode="rb") if codec else draft, target)
            copy.replace(local)
            if len(_versions) >= _MAX_VERSIONS:
                _versions.clear()
            _versions[local] = version
    return str(local)


def _unlock() -> None:
    global _copying
    _copying = threading.RLock()


_copying = threading.RLock()
os.register_at_fork(after_in_child=_unlock)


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
    prefix = f"new-{os.urandom(8).hex()}-"
    if is_deferred:
        prefix = vars(cache.transaction).setdefault("_chunkcast_prefix", prefix)
    # A library that is given the file's name may go by its extension.
    own = os.path.join(os.path.dirname(copy), prefix + os.path.basename(copy))
    if mode[0] == "w":
        return own
    id = _id_of(cache, path)
    if any(name == id and not it._has_ended for (name, _), it in _writers.items()):
        raise BadInput(f"{path} is open for writing already; close it first")
    if mode[0] == "x" and (cache._check_file(path) or cache.fs.exists(path)):
        raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)
    if found := cache._check_file(path):
        if (earlier := found[1] if isinstance(found, tuple) else found) != own:
            shutil.copyfile(earlier, own)
    return own


class _AnyCachedFile(_LocalTempFile):  # type: ignore[misc, valid-type]
    def __new__(cls, fs: Any, path: str, *arguments: Any, **options: Any) -> Any:
        mode, is_deferred = options.get("mode", "wb"), not options.get("autocommit", True)
        if not _is_ours(fs) or "b" not in mode:
            return super().__new__(cls)
        wrap_codecs()
        # Two openers must not both find themselves alone.
        with _copying:
            if copy := options.get("fn"):
                options["fn"] = _own_file(fs, path, mode, copy, is_deferred)
            file = _CachedFile(_LocalTempFile(fs, path, *arguments, **options))
            _writers[_id_of(fs, path), file.fn] = file
        return file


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
