"""Refusals of uses of fsspec that lose data, and of which fsspec tells a driver nothing.

Each looks whether one named function of fsspec's is running. None changes what is stored.
"""

from __future__ import annotations

import sys
import traceback
import warnings
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from types import FrameType
from typing import Any

from fsspec.core import OpenFile
from fsspec.generic import rsync
from fsspec.implementations import cached

from ._errors import BadInput
from ._one_hdf5_file import names_other_files, out_of_reach


def refuse_a_caches_upload(sources: Any) -> None:
    """A cache uploads a file however it was closed, and serves its bytes even if that fails."""
    callers = [it.f_locals.get("self") for it in _calls_of_caches()]
    if not callers:
        return
    for source in sources:
        Path(source).unlink(missing_ok=True)
    for caller in callers:
        if isinstance(caller, cached.WriteCachedTransaction) and caller.fs:
            # Or else the cache would stay in it, and never upload a later file.
            caller.complete(commit=False)
    raise BadInput(
        "the file is NOT stored, since fsspec's caches upload half-written files too; "
        "write without `simplecache::` or `filecache::`, or in `client.staging`"
    )


def refuse_a_caches_read(draft: str) -> None:
    if any(_calls_of_caches()):
        raise BadInput(f"{draft} is a draft, which a cache would keep for ever; read it directly")


def is_a_caches_fetch() -> bool:
    """A cache passes on its `get` by a lambda, and keeps nothing of that."""
    return any(it.f_code.co_name != "<lambda>" for it in _calls_of_caches())


def refuse_a_master(path: str, local: Path) -> None:
    """h5py would get a cache's local file, and fill in its virtual datasets."""
    # What h5py cannot open gives no zeros.
    with local.open("rb") as file, suppress(ImportError, OSError):
        if names_other_files(file):
            raise out_of_reach(path, "a cache")


def outer_codec(path: str) -> str | None:
    """The codec that `fsspec.open` is about to put around the new file."""
    code = OpenFile.__enter__.__code__
    codecs = [it.f_locals["self"].compression for it in _own() if it.f_code is code]
    codec: str | None = codecs[0] if codecs else None
    # That returns the codec's own file, whose `close` does not close the driver's.
    if codec and any(it.f_code is OpenFile.open.__code__ for it in _own()):
        raise BadInput(f"{path} would never be closed; use `with fsspec.open(...)`, or `fs.open`")
    return codec


@contextmanager
def warning_under_rsync(path: str) -> Iterator[None]:
    """`rsync` and its generic file system pass over every file that fails, with no word."""
    try:
        yield
    except Exception as error:
        if any(it.f_globals is rsync.__globals__ for it in _own()):
            warnings.warn(f"{path} is NOT copied: {error}", RuntimeWarning, stacklevel=3)
        raise


def mirrored_folders() -> list[str]:
    """The sources of the calls of `rsync` that delete. It lists them in another thread."""
    calls = (it for top in sys._current_frames().values() for it, _ in traceback.walk_stack(top))
    arguments = (it.f_locals for it in calls if it.f_code is rsync.__code__)
    return [it["source"] for it in arguments if it["delete_missing"]]


def _calls_of_caches() -> Iterator[FrameType]:
    return (it for it in _own() if it.f_globals is vars(cached))


def _own() -> Iterator[FrameType]:
    return (it for it, _ in traceback.walk_stack(sys._getframe(1)))
