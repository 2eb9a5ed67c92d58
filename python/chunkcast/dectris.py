"""A series that `chunkcast ingest dectris` has stored. Needs the `dectris` extra."""

from __future__ import annotations

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import cbor2
import numpy as np
from dectris.compression import decompress
from numpy.typing import NDArray

from . import BadInput, Client, NotFound
from ._stream_v1 import ARRAY_TAG, COMPRESSED_TAG, TAG_OF_TYPE, translate

__all__ = ["Image", "image_of", "start_of"]

_DTYPE_OF_TAG = {tag: np.dtype(name).newbyteorder("<") for name, tag in TAG_OF_TYPE.items()}


@dataclass(frozen=True)
class Image:
    """An array as the detector sent it. `encoding` is "bslz4", "lz4" or "raw"."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    encoding: str
    data: bytes

    @staticmethod
    def from_cbor(value: Any) -> Image | None:
        """None if the value is not an array."""
        match value:
            case cbor2.CBORTag(tag=tag, value=[[*shape], cbor2.CBORTag() as typed]) if (
                tag == ARRAY_TAG
                and typed.tag in _DTYPE_OF_TAG
                and all(isinstance(it, int) and it > 0 for it in shape)
            ):
                dtype = _DTYPE_OF_TAG[typed.tag]
            case _:
                return None
        match typed.value:
            case bytes(data):
                return Image(tuple(shape), dtype, "raw", data)
            case cbor2.CBORTag(tag=tag, value=["bslz4" | "lz4" as name, size, bytes(data)]) if (
                tag == COMPRESSED_TAG and (name == "lz4" or size == dtype.itemsize)
            ):
                return Image(tuple(shape), dtype, name, data)
        return None

    def pixels(self) -> NDArray[Any]:
        """Decompresses it, with DECTRIS's own decoder."""
        data = self.data
        if self.encoding != "raw":
            try:
                data = decompress(data, self.encoding, elem_size=self.dtype.itemsize)
            except (RuntimeError, ValueError) as error:
                raise BadInput(f"an image is not valid {self.encoding}: {error}") from None
        if len(data) != math.prod(self.shape) * self.dtype.itemsize:
            raise BadInput(f"{len(data)} bytes are not an image of {self.shape} {self.dtype}")
        return np.frombuffer(data, self.dtype).reshape(self.shape)


def start_of(client: Client, series: str) -> Mapping[str, Any]:
    """The `start` message of a series, which has its geometry and settings.

    A header of Stream V1 is given the same field names, and has all that it said in "settings".
    """
    id = f"{series.removesuffix('/')}/start"
    try:
        return _decode(id, client.get(id))
    except NotFound:
        raise NotFound(f"there is no {id}; name a series as `ingest` printed it") from None


def image_of(id: str, message: bytes, channel: str | None = None) -> Image:
    """The image in a stored message. If it has several, name a `channel`, like "threshold_1"."""
    return _choose(id, _decode(id, message), channel)[1]


def _choose(id: str, message: Mapping[str, Any], channel: str | None) -> tuple[str, Image]:
    channels = message.get("data")
    if not isinstance(channels, Mapping):
        raise BadInput(f"{id} holds no image")
    if channel is None and len(channels) == 1:
        [channel] = channels
    if channel is None or channel not in channels:
        raise BadInput(f"{id} has the channels {', '.join(map(str, channels))}; choose one")
    image = Image.from_cbor(channels[channel])
    if image is None:
        raise BadInput(f"{id} holds no image in a form that Stream V2 defines")
    return channel, image


def _decode(id: str, message: bytes) -> Mapping[str, Any]:
    try:
        decoded = cbor2.loads(message)
    except cbor2.CBORDecodeError:
        decoded = None
    if isinstance(decoded, list | tuple):
        try:
            return translate(decoded)
        except (LookupError, TypeError, ValueError, RecursionError) as error:
            raise BadInput(f"{id} cannot be read as Stream V1: {error}") from None
    if not isinstance(decoded, Mapping):
        raise BadInput(f"{id} is not a detector's message")
    return decoded
