"""Runs and series as lazy arrays."""

from __future__ import annotations

import bisect
import itertools
import math
import operator
from abc import ABC, abstractmethod
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from ._client import Client
from ._errors import BadInput, Conflict, Malformed, MissingFrames, NotFound, Unavailable
from ._series import Series

# One read fetches about so many bytes of pixels, and dask is given chunks of this size.
_BATCH_BYTES = 32 << 20
_MAX_BATCH_FRAMES = 65_536
# A part of a chunk takes two requests, so a smaller chunk is fetched whole.
_MIN_CUT_BYTES = 128 << 10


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


def checked_range(frames: int | range) -> range:
    indices = frames if isinstance(frames, range) else range(frames)
    if indices.step != 1 or not 0 <= indices.start <= indices.stop:
        raise BadInput("give frames as a count, or as a range with no step")
    return indices


def fill_value(dtype: np.dtype[Any]) -> float:
    return int(np.iinfo(dtype.name).max) if dtype.kind in "iu" else math.nan


class FrameArray(ABC):
    """Indexing reads only the frames named, all at once, and gives a NumPy array."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    # The axis along which a part of each frame can be fetched by itself.
    _row_axis: int | None = None

    def __init__(self, run: str, frames: int | range | None, missing: str) -> None:
        if missing not in ("raise", "fill"):
            raise BadInput(f'set missing to "raise" or "fill", not {missing!r}')
        self._run, self._missing = run, missing
        self._frames = None if frames is None else checked_range(frames)
        self._first = 0 if self._frames is None else self._frames.start

    @property
    def ndim(self) -> int:
        return len(self.shape)

    def __len__(self) -> int:
        return self.shape[0]

    def __repr__(self) -> str:
        return f"<chunkcast.{type(self).__name__} {self._run}: {self.shape} {self.dtype}>"

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        return np.asarray(self[:], dtype)

    def __getitem__(self, key: Any) -> Any:
        keys = key if isinstance(key, tuple) else (key,)
        if not keys or keys[0] is Ellipsis or keys[0] is None:
            return self._read(range(len(self)))[keys]
        rows, keys = self._narrowed(keys)
        if isinstance(keys[0], slice):
            return self._read(range(len(self))[keys[0]], rows)[(slice(None), *keys[1:])]
        picked = np.asarray(keys[0])
        if picked.dtype == bool and picked.shape == (len(self),):
            picked = np.flatnonzero(picked)
        if picked.size and picked.dtype.kind not in "iu":
            raise IndexError("choose frames by integers, a slice, or a mask of the array's length")
        if picked.size and not -len(self) <= picked.min() <= picked.max() < len(self):
            raise IndexError(f"{self._run} has {len(self)} frames")
        numbers = [number % len(self) for number in picked.ravel().tolist()]
        return self._read(numbers, rows)[(np.arange(picked.size).reshape(picked.shape), *keys[1:])]

    def _narrowed(self, keys: tuple[Any, ...]) -> tuple[range | None, tuple[Any, ...]]:
        """The rows of each frame that are enough to fetch, and the keys for an array of those."""
        axis = self._row_axis
        if axis is None or axis >= min(len(keys), self.ndim):
            return None, keys
        if not all(isinstance(it, slice | int | np.integer) for it in keys[1 : axis + 1]):
            return None, keys
        if any(isinstance(it, bool) for it in keys):
            return None, keys
        picked = range(self.shape[axis])[keys[axis]]
        if isinstance(picked, int):
            return range(picked, picked + 1), (*keys[:axis], 0, *keys[axis + 1 :])
        rows = range(min(picked, default=0), max(picked, default=-1) + 1)
        if len(rows) in (0, self.shape[axis]):
            return None, keys
        return rows, (*keys[:axis], slice(None, None, picked.step), *keys[axis + 1 :])

    def _read(self, indices: Sequence[int], rows: range | None = None) -> NDArray[Any]:
        shape, offset = [len(indices), *self.shape[1:]], None
        if rows is not None and (axis := self._row_axis):
            shape[axis] = len(rows)
            offset = rows.start * math.prod(shape[axis + 1 :]) * self.dtype.itemsize
        frames = np.empty(shape, self.dtype)
        if frames.size:
            self._read_into([self._first + index for index in indices], frames, offset)
        return frames

    def _fill(self, number: int) -> float:
        """What stands in for a frame that is absent."""
        if self._missing == "fill":
            return fill_value(self.dtype)
        words = f'{self._run} lacks frame {number}; wait for it, or pass missing="fill"'
        raise MissingFrames(words, [range(number, number + 1)])

    @abstractmethod
    def _read_into(self, numbers: list[int], frames: NDArray[Any], offset: int | None) -> None:
        """With an `offset`, `frames` has room for only the bytes of each from there on."""

    @abstractmethod
    def _present(self) -> list[range]:
        """The numbers of the frames that were there when it was opened, or are since."""

    def _is_known_whole(self) -> bool:
        with suppress(Unavailable, Malformed):
            stop = self._first + len(self)
            return any(it.start <= self._first and stop <= it.stop for it in self._present())
        return False

    def _length_now(self) -> int:
        return len(self)


class SeriesArray(FrameArray):
    """Its axes are the frame, the module if there are several, and those of the series' shape."""

    def __init__(self, series: Series, missing: str, frames: int | range | None = None) -> None:
        super().__init__(series.run, frames, missing)
        self._series = series
        self._part_shape, self.dtype, self._encoding = pixel_form(series)
        if self._frames is None:
            newest = series.newest()
            self._frames = range(max(series.ended() or 0, 0 if newest is None else newest + 1))
        modules = (series.modules,) if series.modules > 1 else ()
        self.shape = (len(self._frames), *modules, *self._part_shape)
        self.chunks = (batch_frames(series), *self.shape[1:])
        self._row_axis = 1 + len(modules) if self._encoding == "raw" else None

    def _present(self) -> list[range]:
        _, frames, gaps = self._series._open().survey(None)
        edges = [0, *(edge for gap in gaps for edge in gap), frames]
        return list(map(range, edges[::2], edges[1::2]))

    def _read_into(self, numbers: list[int], frames: NDArray[Any], offset: int | None) -> None:
        modules = self._series.modules
        parts = frames.reshape(len(numbers) * modules, *frames.shape[1 + (modules > 1) :])
        if self._encoding == "raw":
            for place in self._series.read_into(numbers, parts, offset=offset):
                parts[place] = self._fill(numbers[place // modules])
            return
        from .dectris import Image

        for start in range(0, len(numbers), self.chunks[0]):
            batch = numbers[start : start + self.chunks[0]]
            for module in range(modules):
                for place, stored in enumerate(self._series.read(batch, module=module), start):
                    parts[place * modules + module] = (
                        self._fill(numbers[place])
                        if stored is None
                        else Image(self._part_shape, self.dtype, self._encoding, stored).pixels()
                    )


class RunArray(FrameArray):
    """The chunks `run/INDEX`. With no shape and type, they are a detector's messages."""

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
        super().__init__(run.removesuffix("/"), frames, missing)
        if encoding not in ("raw", "bslz4"):
            raise BadInput('set encoding to "raw" or "bslz4"')
        if (shape is None) != (dtype is None):
            raise BadInput("give both shape and dtype, or neither for a detector's series")
        self._client, self._encoding, self._channel = client, encoding, channel
        self._is_of_detector = shape is None
        # The lengths of the frames' names, longest first, which tell how an index is padded.
        self._widths = [1]
        # The frames that were listed, while a detector's series had no conflict.
        self._listed: list[range] = []
        last = self._list()
        if last is None:
            with suppress(NotFound):
                client.locate(f"{self._run}/")  # A retired run says so.
            raise NotFound(f"{self._run} has no frame yet; check its name")
        if shape is None or dtype is None:
            from .dectris import image_of

            id = f"{self._run}/{last}"
            image = image_of(id, client.get(id), channel)
            shape, dtype = image.shape, image.dtype
        length = int(last) + 1 if self._frames is None else len(self._frames)
        self.shape, self.dtype = (length, *map(operator.index, shape)), np.dtype(dtype)
        self._frame_bytes = math.prod(self.shape[1:]) * self.dtype.itemsize
        if not self._is_of_detector and encoding == "raw" and self._frame_bytes >= _MIN_CUT_BYTES:
            self._row_axis = 1

    def _present(self) -> list[range]:
        return self._listed

    def _length_now(self) -> int:
        return int(self._list() or -1) + 1 if self._frames is None else len(self)

    def _list(self) -> str | None:
        """Returns the name of the last frame."""
        names = self._client._open().names(f"{self._run}/")
        conflict = next((name for name in names if ".conflict-" in name), None)
        if conflict and self._is_of_detector:
            self._listed = []
            words = f"{self._run} may be a mixture of two series"
            raise Conflict(f"{words}; see {self._run}/{conflict}")
        names = sorted((name for name in names if name.isascii() and name.isdigit()), key=int)
        for name, other in itertools.pairwise(names):
            if int(name) == int(other) and (self._frames is None or int(name) in self._frames):
                both = f"{self._run}/{name} and {self._run}/{other}"
                raise BadInput(f"{both} are both frame {int(name)}; get them by ID")
        widths = {*self._widths, *map(len, names)}
        # Names such as 1000 do not show how a lower one that comes late is padded.
        if names and not any(name[0] == "0" for name in names):
            widths.update(range(1, len(names[0])))
        self._widths = sorted(widths, reverse=True)
        listed: list[range] = []
        for number in map(int, names):
            start = listed.pop().start if listed and number <= listed[-1].stop else number
            listed.append(range(start, number + 1))
        self._listed = listed
        return names[-1] if names else None

    def _was_listed(self, number: int) -> bool:
        listed = self._listed
        place = bisect.bisect_right(listed, number, key=lambda it: it.start)
        return place > 0 and number in listed[place - 1]

    def _read_into(self, numbers: list[int], frames: NDArray[Any], offset: int | None) -> None:
        count = max(_BATCH_BYTES // frames[0].nbytes, 1)
        if not self._is_of_detector and self._encoding == "raw" and offset is None:
            count = _MAX_BATCH_FRAMES
        for start in range(0, len(numbers), count):
            batch = slice(start, start + count)
            self._read_padded(numbers[batch], frames[batch], offset, self._widths)

    def _read_padded(
        self, numbers: list[int], frames: NDArray[Any], offset: int | None, widths: list[int]
    ) -> None:
        """Tries names of the first width, and then of the others for frames that are not found."""
        ids = [f"{self._run}/{number:0{widths[0]}}" for number in numbers]
        if self._is_of_detector or self._encoding != "raw":
            absent = self._decode_into(numbers, ids, frames)
        elif offset is None:
            absent = self._client.get_many_into(ids, frames)
        else:
            absent = self._cut_into(ids, frames, offset)
        if absent and widths[1:]:
            rest = np.empty((len(absent), *frames.shape[1:]), self.dtype)
            self._read_padded([numbers[place] for place in absent], rest, offset, widths[1:])
            frames[absent] = rest
        else:
            for place in absent:
                frames[place] = self._fill(numbers[place])

    def _cut_into(self, ids: list[str], frames: NDArray[Any], offset: int) -> list[int]:
        """A chunk's last byte is read too, which shows that it is a frame of this shape."""
        ranges = [(offset, frames[0].nbytes)] * len(ids) + [(self._frame_bytes - 1, 2)] * len(ids)
        read, absent = self._client.get_many(ids * 2, ranges), []
        for place, (id, part, end) in enumerate(zip(ids, read, read[len(ids) :], strict=False)):
            if part is None or end is None:
                absent.append(place)
            elif len(end) != 1:
                raise BadInput(f"{id} is not a frame of {self._frame_bytes} bytes")
            else:
                frames[place] = np.frombuffer(part, self.dtype).reshape(frames.shape[1:])
        return absent

    def _decode_into(self, numbers: list[int], ids: list[str], frames: NDArray[Any]) -> list[int]:
        """Frames are decompressed here, so that no reader needs a codec of ours."""
        from .dectris import Image, image_of

        read = self._client.get_many(ids)
        found = {place: stored for place, stored in enumerate(read) if stored is not None}
        if self._is_of_detector and not all(self._was_listed(numbers[place]) for place in found):
            self._list()
        for place, stored in found.items():
            image = Image(self.shape[1:], self.dtype, self._encoding, stored)
            if self._is_of_detector:
                image = image_of(ids[place], stored, self._channel)
            pixels = image.pixels()
            if (pixels.shape, pixels.dtype) != (self.shape[1:], self.dtype):
                raise BadInput(f"{ids[place]} is not a frame of {self.shape[1:]} {self.dtype}")
            frames[place] = pixels
        return [place for place in range(len(ids)) if place not in found]
