"""A run as a lazy, read-only array for Zarr 3, dask and xarray. Needs the `array` extra.

frames = open_array(client, "run42", shape=(512, 512), dtype="<u2")
dask.array.from_zarr(frames).mean(axis=0).compute()
xarray.open_zarr(frames.store, consolidated=False)["data"]
"""

from __future__ import annotations

import asyncio
import json
import math
import operator
import re
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import suppress
from typing import Any, Literal

import numpy as np
import zarr
from numpy.typing import DTypeLike, NDArray
from zarr.abc.store import ByteRequest, OffsetByteRequest, RangeByteRequest, Store
from zarr.core.buffer import Buffer, BufferPrototype

from . import BadInput, Client, Conflict, MissingFrames, NotFound
from ._series import find_series

__all__ = ["RunStore", "open_array"]

_FRAME_KEY = re.compile(r"data/c/(\d+)(/0)*")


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
    store: Store
    if shape is None and dtype is None and (series := find_series(client, run)):
        from ._series_zarr import SeriesStore

        store = SeriesStore(series, frames, missing)
    else:
        store = RunStore(client, run, shape, dtype, encoding, channel, frames, missing)
    return zarr.open_array(store, path="data", mode="r", zarr_format=3)


class RunStore(Store):
    """A Zarr group with one array, `data`. It makes up the metadata, and can be pickled."""

    supports_writes = False
    supports_deletes = False
    supports_listing = True

    def __init__(
        self,
        client: Client,
        run: str,
        shape: Sequence[int] | None,
        dtype: DTypeLike | None,
        encoding: str,
        channel: str | None,
        frames: int | range | None,
        missing: str,
    ) -> None:
        super().__init__(read_only=True)
        if missing not in ("raise", "fill") or encoding not in ("raw", "bslz4"):
            raise BadInput('set missing to "raise" or "fill", and encoding to "raw" or "bslz4"')
        if (shape is None) != (dtype is None):
            raise BadInput("give both shape and dtype, or neither for a detector's series")
        self._client, self._run = client, run.removesuffix("/")
        self._encoding, self._channel = encoding, channel
        frames = None if frames is None else _checked_range(frames)
        self._frames, self._missing = frames, missing
        self._first = 0 if frames is None else frames.start
        self._is_series = shape is None
        # The lengths of the frames' names, which tell how an index is padded.
        self._widths: set[int] = set()
        # The frames of a series that were listed while it had no conflict.
        self._checked: frozenset[str] = frozenset()
        last = self._find_last()
        if last is None:
            with suppress(NotFound):
                client.locate(f"{self._run}/")  # A retired run says so.
            raise NotFound(f"{self._run} has no frame yet; check its name")
        if shape is None or dtype is None:
            from .dectris import image_of

            id = f"{self._run}/{last}"
            image = image_of(id, client.get(id), channel)
            shape, dtype = image.shape, image.dtype
        self._shape, self._dtype = tuple(map(operator.index, shape)), np.dtype(dtype)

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
        for name in await asyncio.to_thread(lambda: tuple(self._names())):
            if self._frames is None or int(name) in self._frames:
                yield f"data/c/{int(name) - self._first}" + "/0" * len(self._shape)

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

    def _names(self) -> Iterable[str]:
        names = [record.id[len(self._run) + 1 :] for record in self._client.list(f"{self._run}/")]
        frames = [name for name in names if name.isascii() and name.isdigit()]
        if self._is_series:
            if conflict := next((name for name in names if ".conflict-" in name), None):
                self._checked = frozenset()
                words = f"{self._run} may be a mixture of two series"
                raise Conflict(f"{words}; see {self._run}/{conflict}")
            self._checked = frozenset(frames)
        return frames

    def _find_last(self) -> str | None:
        last = None
        for name in self._names():
            self._widths = self._widths | {len(name)}
            last = name if last is None or int(name) > int(last) else last
        return last

    def _value(self, key: str) -> bytes | None:
        if key == "zarr.json":
            return json.dumps({"zarr_format": 3, "node_type": "group"}).encode()
        if key == "data/zarr.json":
            return json.dumps(self._metadata()).encode()
        frame = _FRAME_KEY.fullmatch(key)
        return self._frame(self._first + int(frame[1])) if frame else None

    def _metadata(self) -> dict[str, Any]:
        frames = int(self._find_last() or -1) + 1 if self._frames is None else len(self._frames)
        return _array_metadata(frames, self._shape, self._dtype)

    def _frame(self, index: int) -> bytes | None:
        for name in sorted({f"{index:0{width}}" for width in self._widths | {1}}, key=len)[::-1]:
            id = f"{self._run}/{name}"
            with suppress(NotFound):
                stored = self._client.get(id)
                if self._is_series and name not in self._checked:
                    self._names()
                return self._decode(id, stored)
        if self._missing == "fill":
            return None
        words = f'{self._run} lacks frame {index}; wait for it, or pass missing="fill"'
        raise MissingFrames(words, [range(index, index + 1)])

    def _decode(self, id: str, stored: bytes) -> bytes:
        """Frames are decompressed here, so that no reader needs a codec of ours."""
        if self._is_series or self._encoding != "raw":
            from .dectris import Image, image_of

            image = Image(self._shape, self._dtype, self._encoding, stored)
            if self._is_series:
                image = image_of(id, stored, self._channel)
            pixels: NDArray[Any] = image.pixels()
            if (pixels.shape, pixels.dtype) == (self._shape, self._dtype):
                return pixels.tobytes()
        elif len(stored) == math.prod(self._shape) * self._dtype.itemsize:
            return stored
        raise BadInput(f"{id} is not a frame of {self._shape} {self._dtype}")


def _checked_range(frames: int | range) -> range:
    indices = frames if isinstance(frames, range) else range(frames)
    if indices.step != 1 or not 0 <= indices.start <= indices.stop:
        raise BadInput("give frames as a count, or as a range with no step")
    return indices


def _array_metadata(frames: int, shape: tuple[int, ...], dtype: np.dtype[Any]) -> dict[str, Any]:
    endian = "big" if dtype.str[0] == ">" else "little"
    fill = {"f": "NaN", "c": ["NaN", 0]}.get(dtype.kind) or int(np.iinfo(dtype.name).max)
    axes = ["y", "x"] if len(shape) == 2 else [f"x{n}" for n in range(len(shape))]
    return {
        "zarr_format": 3,
        "node_type": "array",
        "shape": [frames, *shape],
        "data_type": dtype.name,
        "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": [1, *shape]}},
        "chunk_key_encoding": {"name": "default"},
        "fill_value": fill,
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
