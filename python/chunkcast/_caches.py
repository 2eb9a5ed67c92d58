"""Files that are written through fsspec's caches, as with `simplecache::chunkcast://`."""

from __future__ import annotations

import functools
import os
from typing import Any

from fsspec.implementations import cached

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


def _is_ours(driver: Any) -> bool:
    while getattr(driver, "fs", None) is not None:
        driver = driver.fs
    # The last may be no driver of fsspec's, but a file system that one wraps.
    return getattr(driver, "protocol", None) == "chunkcast"


class _AnyCachedFile(_LocalTempFile):  # type: ignore[misc, valid-type]
    def __new__(cls, fs: Any, *arguments: Any, **options: Any) -> Any:
        if not _is_ours(fs) or "b" not in options.get("mode", "wb"):
            return super().__new__(cls)
        wrap_codecs()
        return _CachedFile(_LocalTempFile(fs, *arguments, **options))


class _CachedFile(NewFile):
    """It has what the caches ask of their own files."""

    size = None

    def __init__(self, local: Any) -> None:
        self.fn = self.name = local.fn
        self.commit = local.commit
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
        if "w" in local.mode:
            self._withdraw(local.fn + _LOST)

    def discard(self, *, is_known: bool) -> None:
        local = self._local
        os.remove(local.fn)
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
