"""Refusals of uses of fsspec that lose data, and of which fsspec tells a driver nothing.

Each looks at the frames through which fsspec has called the driver. They end at the first that is
the program's, so a callback or a signal's handler is not taken for a part of fsspec.
"""

from __future__ import annotations

import functools
import sys
import time
import traceback
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from types import FrameType
from typing import Any, ParamSpec, TypeVar

from fsspec import generic
from fsspec.core import OpenFile
from fsspec.implementations import cached
from fsspec.spec import AbstractFileSystem

from ._errors import BadInput, Transient

_NO_WRITES = (
    "the file is NOT stored, since fsspec's caches upload half-written files too; "
    "write without the cache, or in `client.staging`"
)
_SWALLOWERS = AbstractFileSystem.exists.__code__, AbstractFileSystem.isfile.__code__
_RETRY_SECONDS = 0.5
_PACKAGES = "chunkcast", "fsspec"
_P = ParamSpec("_P")
_T = TypeVar("_T")


def refuse_a_caches_opening() -> None:
    """A cache may only read whole files as they are stored, which it fetches by `get_file`."""
    for frame in _calls_of_caches():
        if frame.f_code.co_name != "_open":
            continue
        cache, mode = frame.f_locals["self"], frame.f_locals["mode"]
        if "r" not in mode or "+" in mode:
            raise BadInput(_NO_WRITES)
        if not isinstance(cache, cached.WholeFileCacheFileSystem):
            raise BadInput(
                "`blockcache::` can give zeros in place of data; "
                "read without it, or through `simplecache::`"
            )
        if cache.compression:
            raise _decompressing()


def refuse_a_caches_read(path: str, *, is_draft: bool) -> None:
    """For the driver's own `_open`, which no cache that is allowed calls for a stored file."""
    refuse_a_caches_opening()
    if is_a_caches_fetch():
        words = f"{path} is a draft, which a cache would keep for ever; read it directly"
        raise BadInput(words) if is_draft else _decompressing()


def refuse_a_caches_upload(sources: Any) -> None:
    """`open_files` writes into a cache without a word, and the cache would serve those bytes."""
    callers = [it.f_locals.get("self") for it in _calls_of_caches()]
    caches = [it for it in callers if isinstance(it, cached.CachingFileSystem)]
    folders = [Path(it.storage[-1]).resolve() for it in caches]
    for source in [] if not folders else [sources] if isinstance(sources, str) else sources:
        if any(map(Path(source).resolve().is_relative_to, folders)):
            Path(source).unlink(missing_ok=True)
    # A cache's transaction ends with a `put` of no files, since it could open none.
    if callers and sources:
        raise BadInput(_NO_WRITES)


def is_a_caches_fetch() -> bool:
    """A cache passes on its `get` by a lambda, and keeps nothing of that."""
    return any(it.f_code.co_name != "<lambda>" for it in _calls_of_caches())


def refuse_a_wrappers_write(path: str) -> None:
    """One whose end the driver would not see."""
    for frame in _chain():
        module = frame.f_globals["__name__"]
        wrapper = frame.f_locals.get("self") if module.startswith("fsspec.impl") else None
        if isinstance(wrapper, AbstractFileSystem) and wrapper._intrans:
            raise BadInput(
                f"{path} would be stored even if the wrapper's transaction fails; "
                "use the `transaction` of the chunkcast file system within it"
            )
        if module == "fsspec.implementations.zip":
            raise BadInput(
                f"{path} would be closed only when it is collected, however its writing ended; "
                "give `zipfile.ZipFile` a file of `with fs.open(...)`, or use `client.staging`"
            )


def refuse_dasks_appends() -> None:
    """Dask would store its first partition as the whole file, and then fail to append."""
    caller = _chain()[-1].f_back
    if caller and caller.f_globals.get("__name__") == "dask.dataframe.io.csv":
        given = caller.f_locals
        if given.get("single_file") and len(given.get("dfs", ())) > 1:
            raise BadInput("`single_file` appends; use `client.staging`, or `with fs.transaction:`")


def asked_by_caches(look_up: Callable[_P, _T]) -> Callable[_P, _T]:
    """A cache's `exists` and `isfile` take any exception for absence, so for them it waits."""

    @functools.wraps(look_up)
    def call(*arguments: _P.args, **options: _P.kwargs) -> _T:
        refuse_a_caches_opening()
        while True:
            try:
                return look_up(*arguments, **options)
            except Transient as error:
                if not any(it.f_code in _SWALLOWERS for it in _chain()):
                    raise
                words = f"waiting, since a cache would take this for absence: {error}"
                with suppress(RuntimeWarning):
                    warnings.warn(words, RuntimeWarning, stacklevel=2)
                time.sleep(_RETRY_SECONDS)

    return call


def outer_codec(path: str, *, is_new: bool) -> str | None:
    """The codec that `fsspec.open` is about to put around the file."""
    code = OpenFile.__enter__.__code__
    codecs = [it.f_locals["self"].compression for it in _chain() if it.f_code is code]
    codec: str | None = codecs[0] if codecs else None
    # That returns the codec's own file, whose `close` does not close the driver's.
    if is_new and codec and any(it.f_code is OpenFile.open.__code__ for it in _chain()):
        raise BadInput(f"{path} would never be closed; use `with fsspec.open(...)`, or `fs.open`")
    return codec


def compared_backend() -> Any:
    """The file system that `rsync` has for its first path, and demands again for each other."""
    for frame in _chain():
        if frame.f_globals is vars(generic) and frame.f_code.co_name == "<genexpr>":
            with suppress(KeyError):
                return frame.f_locals["backend"]
    return None


@contextmanager
def warning_under_rsync(path: str) -> Iterator[None]:
    """`rsync` and its generic file system may pass over every file that fails, with no word."""
    try:
        yield
    except Exception as error:
        if any(it.f_globals is vars(generic) for it, _ in traceback.walk_stack(sys._getframe())):
            warnings.warn(f"{path} is NOT copied: {error}", RuntimeWarning, stacklevel=3)
        raise


def mirrored_folders() -> list[str]:
    """The sources of the calls of `rsync` that delete. It lists them in another thread."""
    calls = (it for top in sys._current_frames().values() for it, _ in traceback.walk_stack(top))
    arguments = (it.f_locals for it in calls if it.f_code is generic.rsync.__code__)
    return [it["source"] for it in arguments if it["delete_missing"]]


def _decompressing() -> BadInput:
    return BadInput(
        "a cache that decompresses can keep half a file; give `compression` to `open` instead"
    )


def _calls_of_caches() -> list[FrameType]:
    return [it for it in _chain() if it.f_globals is vars(cached)]


def _chain() -> list[FrameType]:
    """No generator, in whose collection Ctrl-C would be lost."""
    frames: list[FrameType] = []
    frame: FrameType | None = sys._getframe(1)
    while frame and str(frame.f_globals.get("__name__")).partition(".")[0] in _PACKAGES:
        frames.append(frame)
        frame = frame.f_back
    # A list with its holder's own frame would be a cycle, and keep every caller's files open.
    return [it for it in frames if it.f_globals is not globals()]
