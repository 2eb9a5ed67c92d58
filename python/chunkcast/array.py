"""A run as a lazy, read-only array for Zarr 3, dask and xarray. Needs the `array` extra.

frames = open_array(client, "run42", shape=(512, 512), dtype="<u2")
dask.array.from_zarr(frames).mean(axis=0).compute()
xarray.open_zarr(frames.store, consolidated=False)["data"]
"""

from __future__ import annotations

import asyncio
import json
import math
import re
from collections.abc import AsyncIterator, Iterable, Sequence
from typing import Any, Literal

import numpy as np
import zarr
from numpy.typing import DTypeLike
from zarr.abc.store import ByteRequest, OffsetByteRequest, RangeByteRequest, Store
from zarr.core.buffer import Buffer, BufferPrototype
from zarr.storage import StorePath

from . import Client, MissingFrames
from ._arrays import FrameArray, RunArray, SeriesArray, fill_value
from ._series import find_series

__all__ = ["RunStore", "open_array"]

_FRAME_KEY = re.compile(r"data/c/(\d+)(/0)*")
# Zarr and dask take about a millisecond for a chunk, so small frames share one.
_CHUNK_BYTES = 8 << 20
_MAX_CHUNK_FRAMES = 1024
# Short runs keep enough chunks to work on side by side.
_MIN_CHUNKS = 16


def open_array(
    client: Client,
    run: str,
    *,
    shape: Sequence[int] | None = None,
    dtype: DTypeLike | None = None,
    encoding: Literal["raw", "bslz4"] = "raw",
    channel: str | None = None,
    frames: int | range | None = None,
    missing: Literal["raise", "fill"] = "raise",
) -> zarr.Array[Any]:
    """Opens the frames `run/INDEX` as one array, whose first axis is the index. None is read yet.

    A Zarr array keeps the length that it was opened with, so open a growing run again to see more.

    Args:
        shape, dtype, encoding: Of one frame. Leave them out for a `Series`, or for a detector's
            messages, which describe themselves.
        channel: For a detector's series that has several.
        frames: The array's length, or the range of its indices if they do not begin at 0. By
            default, the highest index so far plus one.
        missing: Reading a frame that is not there raises `MissingFrames`. With "fill" it gives the
            type's largest value, or NaN. A frame that exists but cannot be read is always an error.

    Raises:
        Conflict: A detector used the series' IDs twice, so its frames may be a mixture. Reading a
            frame that came after the array was opened checks this again.
    """
    array: FrameArray
    if shape is None and dtype is None and (series := find_series(client, run)):
        array = SeriesArray(series, missing, frames)
    else:
        array = RunArray(client, run, shape, dtype, encoding, channel, frames, missing)
    store = RunStore(array)
    return _Array.from_dict(StorePath(store, "data"), store._metadata(len(array)))


class _Array(zarr.Array):  # type: ignore[type-arg]
    """Reads only the frames that are asked for, rather than their whole chunks."""

    def __getitem__(self, selection: Any) -> Any:
        keys = selection if isinstance(selection, tuple) else (selection,)
        if isinstance(self.store, RunStore) and all(np.ndim(key) == 0 for key in keys[1:]):
            return self.store._array[selection]
        return super().__getitem__(selection)


class RunStore(Store):
    """A Zarr group with one array, `data`. It makes up the metadata, and can be pickled."""

    supports_writes = False
    supports_deletes = False
    supports_listing = True

    def __init__(self, array: FrameArray) -> None:
        super().__init__(read_only=True)
        self._array, self._length, self._chunk_frames = array, len(array), 1
        fitting = _CHUNK_BYTES // max(math.prod(array.shape[1:]) * array.dtype.itemsize, 1)
        frames = min(fitting, len(array) // _MIN_CHUNKS, _MAX_CHUNK_FRAMES)
        # Otherwise a missing frame would fail the reads of its neighbours.
        if frames > 1 and (array._missing == "fill" or array._is_known_whole()):
            self._chunk_frames = frames

    def __eq__(self, other: object) -> bool:
        return self is other

    async def get(
        self, key: str, prototype: BufferPrototype, byte_range: ByteRequest | None = None
    ) -> Buffer | None:
        value = await asyncio.to_thread(self._value, key)
        return None if value is None else prototype.buffer.from_bytes(value[_slice(byte_range)])

    async def get_partial_values(
        self, prototype: BufferPrototype, key_ranges: Iterable[tuple[str, ByteRequest | None]]
    ) -> list[Buffer | None]:
        return [await self.get(key, prototype, byte_range) for key, byte_range in key_ranges]

    async def exists(self, key: str) -> bool:
        try:
            return await asyncio.to_thread(self._value, key) is not None
        except MissingFrames:
            return False

    async def set(self, key: str, value: Buffer) -> None:
        self._check_writable()

    async def delete(self, key: str) -> None:
        self._check_writable()

    async def list(self) -> AsyncIterator[str]:
        yield "zarr.json"
        yield "data/zarr.json"
        array, chunks = self._array, dict[int, None]()
        length = await asyncio.to_thread(self._length_now)
        for it in await asyncio.to_thread(array._present):
            indices = range(max(it.start - array._first, 0), min(it.stop - array._first, length))
            chunks |= dict.fromkeys(index // self._chunk_frames for index in indices)
        for chunk in chunks:
            yield f"data/c/{chunk}" + "/0" * (array.ndim - 1)

    async def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        async for key in self.list():
            if key.startswith(prefix):
                yield key

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        if folder := prefix.strip("/"):
            keys = self.list_prefix(f"{folder}/")
            names = {key[len(folder) + 1 :].split("/")[0] async for key in keys}
        else:
            names = {"zarr.json", "data"}
        for name in sorted(names):
            yield name

    def _value(self, key: str) -> bytes | memoryview | None:
        if key == "zarr.json":
            return json.dumps({"zarr_format": 3, "node_type": "group"}).encode()
        if key == "data/zarr.json":
            return json.dumps(self._metadata(self._length_now())).encode()
        if not (chunk := _FRAME_KEY.fullmatch(key)):
            return None
        start = int(chunk[1]) * self._chunk_frames
        frames = self._array._read(range(start, min(start + self._chunk_frames, self._length)))
        # Zarr's last chunk is as large as the others.
        if beyond := self._chunk_frames - len(frames):
            frames = np.pad(frames, [(0, beyond)] + [(0, 0)] * (frames.ndim - 1))
        return frames.reshape(-1).view("u1").data

    def _length_now(self) -> int:
        """It stops at a gap that would fail the last chunk of an array that is open already."""
        array, length, old = self._array, self._array._length_now(), self._length
        if length > old and array._missing == "raise" and (rest := -old % self._chunk_frames):
            whole = next((it.stop for it in array._present() if old in it), old)
            return whole if whole < old + rest else length
        return length

    def _metadata(self, length: int) -> dict[str, Any]:
        """A run only grows, so no array that was opened earlier reaches beyond `length`."""
        self._length = max(length, self._length)
        shape, dtype = self._array.shape[1:], self._array.dtype
        endian = "big" if dtype.str[0] == ">" else "little"
        axes = ["y", "x"] if len(shape) == 2 else [f"x{n}" for n in range(len(shape))]
        grid = {"chunk_shape": [self._chunk_frames, *shape]}
        return {
            "zarr_format": 3,
            "node_type": "array",
            "shape": [length, *shape],
            "data_type": dtype.name,
            "chunk_grid": {"name": "regular", "configuration": grid},
            "chunk_key_encoding": {"name": "default"},
            "fill_value": {"f": "NaN", "c": ["NaN", 0]}.get(dtype.kind) or fill_value(dtype),
            "codecs": [{"name": "bytes", "configuration": {"endian": endian}}],
            "dimension_names": ["frame", *axes],
        }


def _slice(byte_range: ByteRequest | None) -> slice:
    if byte_range is None:
        return slice(None)
    if isinstance(byte_range, RangeByteRequest):
        return slice(byte_range.start, byte_range.end)
    if isinstance(byte_range, OffsetByteRequest):
        return slice(byte_range.offset, None)
    return slice(-byte_range.suffix, None) if byte_range.suffix else slice(0)
