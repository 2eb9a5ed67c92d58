"""A series as a lazy array."""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from ._errors import BadInput, MissingFrames
from ._series import Series

# One read fetches about so many bytes of pixels, and dask is given chunks of this size.
_BATCH_BYTES = 32 << 20
_MAX_BATCH_FRAMES = 65_536


def pixel_form(series: Series) -> tuple[tuple[int, ...], np.dtype[Any], str]:
    """The shape, type and encoding of one module's part of a frame."""
    if series.shape is None:
        raise BadInput(f"{series.run} was created with no shape; read its frames as bytes")
    if series.codec not in (None, "bslz4", "lz4"):
        raise BadInput(f"{series.run} has the unknown codec {series.codec!r}; read it as bytes")
    return series.shape, np.dtype(series.dtype), series.codec or "raw"


def batch_frames(series: Series) -> int:
    shape, dtype, _ = pixel_form(series)
    frames = _BATCH_BYTES // (series.modules * math.prod(shape) * dtype.itemsize)
    return min(max(frames, 1), _MAX_BATCH_FRAMES)


class SeriesArray:
    """Indexing reads only the frames named, and gives a NumPy array.

    The axes are the frame, the module if there are several, and those of the description's shape.
    """

    def __init__(self, series: Series, missing: str) -> None:
        if missing not in ("raise", "fill"):
            raise BadInput(f'set missing to "raise" or "fill", not {missing!r}')
        self._series, self._missing = series, missing
        self._part_shape, self.dtype, self._encoding = pixel_form(series)
        newest = series.newest()
        frames = max(series.ended() or 0, 0 if newest is None else newest + 1)
        modules = (series.modules,) if series.modules > 1 else ()
        self.shape = (frames, *modules, *self._part_shape)
        self.ndim = len(self.shape)
        self.chunks = (batch_frames(series), *self.shape[1:])

    def __len__(self) -> int:
        return self.shape[0]

    def __repr__(self) -> str:
        return f"<chunkcast.SeriesArray {self._series.run}: {self.shape} {self.dtype}>"

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        return np.asarray(self[:], dtype)

    def __getitem__(self, key: Any) -> Any:
        keys = key if isinstance(key, tuple) else (key,)
        if not keys or keys[0] is Ellipsis or keys[0] is None:
            return self._read(range(len(self)))[keys]
        if isinstance(keys[0], slice):
            return self._read(range(len(self))[keys[0]])[(slice(None), *keys[1:])]
        picked = np.asarray(keys[0])
        if picked.dtype == bool and picked.shape == (len(self),):
            picked = np.flatnonzero(picked)
        if picked.size and picked.dtype.kind not in "iu":
            raise IndexError("choose frames by integers, a slice, or a mask of the array's length")
        if picked.size and not -len(self) <= picked.min() <= picked.max() < len(self):
            raise IndexError(f"{self._series.run} has {len(self)} frames")
        numbers = [number % len(self) for number in picked.ravel().tolist()]
        return self._read(numbers)[(np.arange(picked.size).reshape(picked.shape), *keys[1:])]

    def _read(self, numbers: Sequence[int]) -> NDArray[Any]:
        frames = np.empty((len(numbers), self._series.modules, *self._part_shape), self.dtype)
        for start in range(0, len(numbers), self.chunks[0]):
            batch = numbers[start : start + self.chunks[0]]
            for module in range(self._series.modules):
                parts = map(self._pixels, batch, self._series.read(batch, module=module))
                pixels = np.frombuffer(b"".join(parts), self.dtype)
                frames[start : start + len(batch), module] = pixels.reshape(-1, *self._part_shape)
        return frames.reshape(len(numbers), *self.shape[1:])

    def _pixels(self, number: int, stored: bytes | None) -> bytes:
        if stored is None and self._missing == "raise":
            words = f'{self._series.run} lacks frame {number}; wait for it, or pass missing="fill"'
            raise MissingFrames(words, [range(number, number + 1)])
        if stored is None:
            fill = np.iinfo(self.dtype).max if self.dtype.kind in "iu" else math.nan
            return np.full(self._part_shape, fill, self.dtype).tobytes()
        if self._encoding == "raw":
            return stored
        from .dectris import Image

        return Image(self._part_shape, self.dtype, self._encoding, stored).pixels().tobytes()
