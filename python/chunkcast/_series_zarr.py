"""A series behind `open_array`."""

from __future__ import annotations

import json
from collections.abc import AsyncIterator

from zarr.abc.store import Store

from ._series import Series
from ._series_array import SeriesArray
from .array import _FRAME_KEY, RunStore, _array_metadata, _checked_range


class SeriesStore(RunStore):
    """Gives Zarr one frame at a time. `Series.array` reads many at once, and is much faster."""

    def __init__(self, series: Series, frames: int | range | None, missing: str) -> None:
        Store.__init__(self, read_only=True)
        self._array = SeriesArray(series, missing)
        self._numbers = range(len(self._array)) if frames is None else _checked_range(frames)

    async def list(self) -> AsyncIterator[str]:
        yield "zarr.json"
        yield "data/zarr.json"
        for index in range(len(self._numbers)):
            yield f"data/c/{index}" + "/0" * (self._array.ndim - 1)

    def _value(self, key: str) -> bytes | None:
        if key == "zarr.json":
            return super()._value(key)
        if key == "data/zarr.json":
            shape, dtype = self._array.shape[1:], self._array.dtype
            return json.dumps(_array_metadata(len(self._numbers), shape, dtype)).encode()
        frame = _FRAME_KEY.fullmatch(key)
        return self._array._read([self._numbers.start + int(frame[1])]).tobytes() if frame else None
