"""Series: numbered frames with a description, packed so that a million a second can be stored."""

from __future__ import annotations

import json
import operator
import os
from collections.abc import Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, Any, Literal, NamedTuple

from . import _exit, _native
from ._client import Client
from ._errors import BadInput, Closed, Malformed, NotFound
from ._handover import Handover
from ._values import Data, FailedFrame, check_sizes, snapshot
from ._writer import BufferedWriter

if TYPE_CHECKING:
    from numpy.typing import DTypeLike

    from ._arrays import SeriesArray

_FRAME_LIMIT = 10**15


class Frame(NamedTuple):
    """A frame as it was put, with a part for each module that is followed."""

    number: int
    modules: list[bytes]


class Series:
    """Opens a series that exists. `Series.create` makes one. It can be pickled, like its client.

    Attributes:
        dtype, shape, codec, modules, hosts, turn_frames, metadata: As given to `create`.
        block_frames: The most frames that share a pack.
    """

    def __init__(self, client: Client, run: str) -> None:
        self._attach(client, run, None)

    @classmethod
    def create(
        cls,
        client: Client,
        run: str,
        *,
        shape: Sequence[int] | None = None,
        dtype: DTypeLike = "uint8",
        codec: str | None = None,
        modules: int = 1,
        hosts: int = 1,
        turn_frames: int = 1,
        block_frames: int | None = None,
        metadata: Mapping[str, Any] | None = None,
    ) -> Series:
        """Stores the description, for ever. Every writer may: the same one again is harmless.

        Args:
            shape, dtype: Of one module's part of a frame. With no shape, a frame is any bytes.
            codec: How the caller has compressed each frame. "bslz4" and "lz4", with the HDF5
                filters' headers, can be opened as arrays and exported.
            hosts, turn_frames: Writer number `n // turn_frames % hosts` will put frame `n`. Any
                other may too, but more slowly.
            block_frames: The most frames that share a pack. By default about 4 MB of them.
            metadata: Anything that JSON can hold.
        """
        description = {
            "dtype": _dtype_name(dtype),
            "shape": None if shape is None else [operator.index(side) for side in shape],
            "codec": codec,
            "modules": operator.index(modules),
            "hosts": operator.index(hosts),
            "turn_frames": operator.index(turn_frames),
            "block_frames": operator.index(block_frames or 0),
            "metadata": dict(metadata or {}),
        }
        try:
            text = json.dumps(description, allow_nan=False, default=lambda it: it.tolist())
        except (AttributeError, TypeError, ValueError) as error:
            raise BadInput(f"JSON cannot hold this metadata: {error}") from None
        series = cls.__new__(cls)
        series._attach(client, run, text)
        return series

    def _attach(self, client: Client, run: str, description: str | None) -> None:
        self._client = client
        self.run = run if run.endswith("//") else run.removesuffix("/")
        self._series = _native.Series(client._open(), run, description)
        self._process = os.getpid()
        stored = json.loads(self._series.description())
        self.dtype: str = stored["dtype"]
        self.shape = None if stored["shape"] is None else tuple[int, ...](stored["shape"])
        self.codec: str | None = stored["codec"]
        self.modules: int = stored["modules"]
        self.hosts: int = stored["hosts"]
        self.turn_frames: int = stored["turn_frames"]
        self.block_frames: int = stored["block_frames"]
        self.metadata: dict[str, Any] = stored["metadata"]

    def __getstate__(self) -> dict[str, Any]:
        """A copy opens the series at its first call."""
        return {**vars(self), "_series": None, "_process": None}

    def __repr__(self) -> str:
        return f"<chunkcast.Series {self.run}: {self.modules} x {self.shape} {self.dtype}>"

    def writer(
        self, *, buffer_bytes: int = 256 << 20, timeout: float | None = None
    ) -> SeriesWriter:
        """Like `Client.writer`, but a frame takes twice its size in the buffer, for its pack."""
        if buffer_bytes <= 0:
            raise BadInput("set buffer_bytes above 0")
        return SeriesWriter(self, *self._open().writer(buffer_bytes, timeout))

    def get(self, number: int, *, module: int = 0) -> bytes:
        """Reads one module's part of a frame as it was put, verified."""
        return self._open().get(self._module(module), _number(number))

    def read(self, numbers: Iterable[int], *, module: int = 0) -> list[bytes | None]:
        """Reads many at once, which is much faster. None stands for `NotFound`.

        Any other error of one frame is raised, like `Unavailable` for one that was given up.
        """
        return self._open().read(self._module(module), [_number(number) for number in numbers])

    def read_into(
        self,
        numbers: Iterable[int],
        buffer: Any,
        *,
        module: int | None = None,
        offset: int | None = None,
    ) -> list[int]:
        """Reads frames of one size into an array, with one module's part or else all, in order.

        Returns the places of the parts that are `NotFound`, where the array is left as it was.
        With an `offset`, it fetches only as many bytes from there on as the array has for each.
        """
        numbers = [_number(number) for number in numbers]
        module, parts = (None, self.modules) if module is None else (self._module(module), 1)
        size = memoryview(buffer).nbytes // max(len(numbers) * parts, 1)
        within = None if offset is None else (_number(offset), offset + size)
        sizes = self._open().read_into(module, numbers, buffer, within)
        return check_sizes(sizes, buffer, lambda at: f"{self.run}'s number {numbers[at // parts]}")

    def end(self, frames: int) -> None:
        """Says, for ever, that the detector made so many frames. Late ones can still be put."""
        self._open().end(_number(frames))

    def ended(self) -> int | None:
        """What `end` was given, if it has been called."""
        return self._open().ended()

    def newest(self) -> int | None:
        """The number of the highest frame that has all its modules."""
        return self._open().newest()

    def missing(self, *, module: int | None = None) -> list[range]:
        """The frames that lack this module, or else any, up to the end or the last frame."""
        _, _, gaps = self._open().survey(None if module is None else self._module(module))
        return [range(*gap) for gap in gaps]

    def follow(self, start: int = 0, *, module: int | None = None) -> SeriesFollower:
        """Iterates over the frames from `start` on, each once it has this module, or else all.

        A late frame comes late, and holds up no other. It stops after the series' end, having
        waited for missing frames for as long as the client's timeout.
        """
        module = None if module is None else self._module(module)
        return SeriesFollower(self._open().follow(_number(start), module))

    def array(self, *, missing: Literal["raise", "fill"] = "raise") -> SeriesArray:
        """The frames up to the end, or the newest, as a lazy array for NumPy and dask.

        Reading an absent frame raises `MissingFrames`. With "fill" it gives the type's largest
        value, or NaN.
        """
        from ._arrays import SeriesArray

        return SeriesArray(self, missing)

    def _open(self) -> _native.Series:
        if self._process != os.getpid():
            self._attach(self._client, self.run, None)
        return self._series

    def _module(self, module: int) -> int:
        if not 0 <= module < self.modules:
            raise BadInput(f"{self.run} has modules 0 to {self.modules - 1}, not {module}")
        return module


class SeriesWriter(BufferedWriter):
    """A `Writer` for the frames of one series. Each is acknowledged or handed back by itself."""

    def __init__(self, series: Series, native: _native.Writer, packer: _native.Packer) -> None:
        super().__init__(native)
        self._series = series
        # It holds the run, and so goes when the writer has ended.
        self._packer: _native.Packer | None = packer
        # What an array must be, if frames are pixels.
        self._shape = series.shape if series.codec is None else None

    def put(self, number: int, data: Data, *, module: int = 0, wait: float | None = None) -> None:
        """Takes one frame, as `Writer.put` does."""
        self._put(module, (_number(number), 1, 1), self._checked(data, ()), wait)

    def put_block(
        self, first: int, frames: Any, *, step: int = 1, module: int = 0, wait: float | None = None
    ) -> None:
        """Takes an array of frames, numbered `first`, `first + step` and so on: all, or none."""
        if not getattr(frames, "shape", None):
            raise BadInput("give an array whose first axis is the frame")
        if count := frames.shape[0]:
            numbers = (_number(first), _number(step), count)
            self._put(module, numbers, self._checked(frames, (count,)), wait)

    def close(self) -> None:
        try:
            super().close()
        finally:
            if not self.progress.pending:
                self._packer = None

    def abandon(self) -> list[FailedFrame]:
        self._native.close()
        self._native.abandon()
        self._packer = None
        return self.take_failed()

    def _checked(self, data: Any, leading: tuple[int, ...]) -> bytes:
        """An array of the right size may still be of another type, or transposed."""
        if self._shape is not None and hasattr(data, "dtype"):
            shape, dtype = (*leading, *self._shape), self._series.dtype
            if data.shape != shape or data.dtype != dtype:
                raise BadInput(f"give an array of {shape} {dtype}, not {data.shape} {data.dtype}")
        return snapshot(data)

    def _put(
        self, module: int, frames: tuple[int, int, int], data: bytes, wait: float | None
    ) -> None:
        if not (packer := self._packer):
            raise Closed("this writer is closed; make another")
        packer.put(self._native, self._series._module(module), frames, data, wait)
        if _exit.has_begun:
            # Nothing would wait for these frames later.
            self.flush()


class SeriesFollower:
    """Gives each frame once. It rides out elections, and can go on after an exception."""

    def __init__(self, native: _native.SeriesFollower) -> None:
        self._native, self._frames = native, Handover()

    def __iter__(self) -> SeriesFollower:
        return self

    def __next__(self) -> Frame:
        if frame := self._next(None):
            return frame
        raise StopIteration

    def poll(self, timeout: float = 0) -> Frame | None:
        """The next frame, or None if the series has ended or none comes within `timeout`."""
        return self._next(timeout)

    def _next(self, timeout: float | None) -> Frame | None:
        return self._frames.take(
            lambda taken: self._native.next(taken, timeout), lambda taken: Frame(*taken[0])
        )


def find_series(client: Client, run: str) -> Series | None:
    """None if the run is not a series. An ordinary one may have a series.json of its own."""
    try:
        return Series(client, run)
    except (NotFound, BadInput, Malformed):
        return None


def _number(number: int) -> int:
    if not 0 <= number <= _FRAME_LIMIT:
        raise BadInput(f"frames are numbered from 0 and below {_FRAME_LIMIT}, unlike {number}")
    return number


def _dtype_name(dtype: Any) -> str:
    try:
        import numpy as np
    except ImportError:
        return str(dtype)
    try:
        # A big-endian type is spelt otherwise, and so refused.
        return str(np.dtype(dtype))
    except TypeError:
        return str(dtype)
