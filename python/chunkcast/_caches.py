"""Files that are written through fsspec's caches, as with `simplecache::chunkcast://`."""

from __future__ import annotations

import os
from typing import Any

from fsspec.implementations import cached

from ._new_files import NewFile, wrap_codecs

_LocalTempFile = cached.LocalTempFile


def wrap_caches() -> None:
    """Has the caches give a new file of ours. Their own is uploaded however it is closed."""
    cached.LocalTempFile = _AnyCachedFile


class _AnyCachedFile(_LocalTempFile):  # type: ignore[misc, valid-type]
    def __new__(cls, fs: Any, *arguments: Any, **options: Any) -> Any:
        driver = fs
        while getattr(driver, "fs", None) is not None:
            driver = driver.fs
        if driver.protocol != "chunkcast" or "b" not in options.get("mode", "wb"):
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
        self._local.close()

    def discard(self, *, is_known: bool) -> None:
        local = self._local
        os.remove(local.fn)
        # Otherwise the transaction fails for want of the file.
        if is_known and not local.autocommit and local.fs._intrans:
            waiting = local.fs.transaction.files
            for file in [it for it in waiting if it.fn == local.fn]:
                waiting.remove(file)
