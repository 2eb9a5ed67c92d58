"""The connections of this process, which clients with like settings share."""

from __future__ import annotations

import os
import threading
import weakref
from collections import deque
from typing import NamedTuple

from . import _native

# Dask's workers drop each copy of a client before the next comes. So many connections outlast them.
_MAX_KEPT = 4


class Settings(NamedTuple):
    cluster: str
    key: str | None
    rate_limit_bits: int | None
    place: str | None
    transport: str | None
    # A rate limit is a client's own, so only its copies share its connection.
    family: bytes


class Shared:
    def __init__(self, settings: Settings) -> None:
        self.connection = _native.Connection(*settings[:-1])


_lock = threading.Lock()
_open = weakref.WeakValueDictionary[tuple[Settings, bytes], Shared]()
_kept = deque[Shared](maxlen=_MAX_KEPT)


def connect(settings: Settings, *, keep: bool) -> Shared:
    name = settings, _native.digest_of_files(settings.cluster, settings.key)
    with _lock:
        shared = _open[name] = _open.get(name) or Shared(settings)
        if keep and shared not in _kept:
            _kept.append(shared)
        return shared


def stop_keeping(shared: Shared) -> None:
    with _lock:
        if shared in _kept:
            _kept.remove(shared)


def _start_afresh() -> None:
    global _lock
    _lock = threading.Lock()
    _open.clear()
    _kept.clear()


os.register_at_fork(after_in_child=_start_afresh)
