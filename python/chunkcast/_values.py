"""What calls take and give."""

import ctypes
import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Protocol

from . import _native
from ._errors import BadInput, Error


class Array(Protocol):
    """A NumPy array, or anything else with a buffer and `tobytes`."""

    def tobytes(self) -> bytes: ...


Data = bytes | bytearray | memoryview | Array


def snapshot(data: Any) -> bytes:
    """The bytes of `data` as they are now, in C order. Only what could change is copied.

    A write outlives its call when it is pipelined or interrupted, and callers reuse their arrays.
    """
    if isinstance(data, bytes):
        return data
    numpy = sys.modules.get("numpy")
    # Another thread may be half way through importing it.
    is_array = isinstance(data, getattr(numpy, "ndarray", ()))
    if numpy and is_array and data.itemsize and not data.dtype.hasobject:
        # NumPy gathers a strided array much faster than a memoryview does. As a plain array of
        # opaque items it has no mask to fill in, and no padding to skip.
        return bytes(numpy.asarray(data).view(f"V{data.itemsize}").tobytes())
    with memoryview(data) as view:
        _refuse_objects(view)
        return view.tobytes()


def export(buffer: Any) -> tuple[object, int, int]:
    """What keeps a buffer's memory in its place, and that memory's address and size."""
    view = memoryview(buffer)
    _refuse_objects(view)
    if view.readonly or not view.c_contiguous:
        raise BadInput("give a buffer that can be written, and is contiguous in C order")
    if not view.nbytes:
        return view, 0, 0
    first = ctypes.c_char.from_buffer(view)
    return first, ctypes.addressof(first), view.nbytes


def _refuse_objects(view: memoryview) -> None:
    # Between the colons of a structure's format are the names of its fields.
    if "O" in "".join(view.format.split(":")[::2]):
        raise TypeError("an array of objects holds only addresses; give it a numeric dtype")


def check_sizes(sizes: list[int | None], buffer: Any, name: Callable[[int], str]) -> list[int]:
    """After a read into equal parts of `buffer`: the places of the absent frames."""
    size = memoryview(buffer).nbytes // max(len(sizes), 1)
    odd = [place for place, found in enumerate(sizes) if found != size]
    for place in odd:
        if sizes[place] is not None:
            raise BadInput(f"{name(place)} is not a frame of {size} bytes, but has {sizes[place]}")
    return odd


@dataclass(frozen=True, slots=True)
class Placement:
    """The three servers that hold a chunk, such as "server:3". Each repair is a new generation."""

    generation: int
    holders: tuple[str, ...]


class _MaybeListed:
    """Keeps what a listing knew out of a record's fields, so that it is not compared or pickled."""

    __slots__ = ("_listed",)
    _listed: _native.Listed


@dataclass(frozen=True, slots=True)
class Record(_MaybeListed):
    """A committed chunk.

    `digest` is its BLAKE3 hash in hex. `confirmed` is false if this is one holder's word, given
    with no majority in reach: the chunk is committed, but may have newer holders. `committed_at`
    is in seconds since 1970, by the clock of the log's leader, if it is known. `size` and `digest`
    are None only in a listing, for a file that is `unreadable`.
    """

    id: str
    size: int | None
    digest: str | None
    generation: int
    holders: tuple[str, ...]
    confirmed: bool
    committed_at: float | None = field(default=None, compare=False)

    @property
    def unreadable(self) -> bool:
        """Whether its size is unknown, because what may be its manifest is out of reach."""
        return self.size is None


@dataclass(frozen=True, slots=True)
class Commit:
    """A chunk that can now be read. Following from `cursor` goes on with the chunk after it."""

    id: str
    cursor: int


@dataclass(frozen=True, slots=True)
class Run:
    """What a run holds, with the runs within it and what is evicted to archives.

    `state` is "open", "sealed", "archived" or "evicted". The times are like `Record.committed_at`.
    """

    name: str
    state: str
    chunks: int
    bytes: int
    first_commit: float | None
    last_commit: float | None


@dataclass(frozen=True, slots=True)
class Group:
    """A group of followers. It `has_returned` work if former workers left frames undone."""

    run: str
    name: str
    of_series: bool
    workers: int
    busy_workers: int
    has_returned: bool


@dataclass(frozen=True, slots=True)
class Status:
    """The cluster in brief. With no `leader`, it is one voter's view, and may be old.

    Until a leader has answered and counted, a server that is not heard may be in neither list.
    `short_of_copies` is None while no leader has counted them.
    """

    leader: str | None
    servers_up: list[str]
    servers_down: list[str]
    chunks: int
    bytes: int
    short_of_copies: int | None


@dataclass(frozen=True, slots=True)
class FailedFrame:
    """A frame that a writer gave up on, as it was when it was put.

    Only a frame of a series has a `number` and `module`.
    """

    id: str
    data: bytes = field(repr=False)
    error: Error
    number: int | None = None
    module: int = 0


@dataclass(frozen=True, slots=True)
class Progress:
    """A writer's frames. `failed` are those not yet handed back; they count in `buffered_bytes`."""

    acknowledged: int
    pending: int
    failed: int
    buffered_bytes: int
