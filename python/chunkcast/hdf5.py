"""Export of a run to a NeXus file, and stored files with links. Needs the `hdf5` extra."""

from __future__ import annotations

import math
import os
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from datetime import datetime, timezone
from itertools import pairwise
from pathlib import Path
from typing import Any, Literal

import h5py
import hdf5plugin
import numpy as np
from numpy.typing import DTypeLike

from . import BadInput, Client, MissingFrames, NotFound, Record, __version__
from ._drafts import draft_of
from ._hdf5_masters import open_master
from ._native import fits
from ._series import find_series

__all__ = ["Exported", "export", "open_master"]

_READS_IN_FLIGHT = 8
_GAPS_NAMED = 5
# Each frame has a row in several tables in memory, even if it is missing.
_MAX_MARKED_FRAMES = 10_000_000
_FILTERS: dict[str, Any] = {
    "raw": {},
    "bslz4": hdf5plugin.Bitshuffle(cname="lz4"),
    "lz4": hdf5plugin.LZ4(),
}


@dataclass(frozen=True)
class Exported:
    """What `export` did.

    Attributes:
        frames: How many frames it wrote.
        gaps: The indices that it marked as missing.
        left_out: How many chunks of the run are not in the file, because their names are not
            among the indices asked for.
    """

    frames: int
    gaps: list[range]
    left_out: int


def export(
    client: Client,
    run: str,
    path: str | os.PathLike[str],
    *,
    frames: int | range | None = None,
    shape: Sequence[int] | None = None,
    dtype: DTypeLike | None = None,
    encoding: Literal["raw", "bslz4"] = "raw",
    missing: Literal["raise", "mark"] = "raise",
    overwrite: bool = False,
) -> Exported:
    """Writes the chunks `run/INDEX` to `/entry/data/data`, one HDF5 chunk a frame.

    The file appears whole and fsynced, or not at all. A frame that exists but cannot be read is
    always an error. A `Series` describes itself, so it needs no frames, shape, dtype or encoding.

    Args:
        frames: How many frames the detector took, or the range of their indices. It is required
            because nothing else can show that the last ones are missing.
        shape: Of one frame.
        dtype: Of one pixel.
        encoding: "bslz4" for frames compressed with bitshuffle-LZ4 as DECTRIS detectors stream
            them, with the HDF5 filter's 12-byte header. They are stored as they are.
        missing: "mark" fills a missing frame with the type's largest value, or NaN, and shows it
            in `/entry/data/frame_present`.

    Raises:
        MissingFrames: Before anything is written, unless `missing` is "mark".
        NotFound, Retired: The run has none of the frames, whatever `missing` is.
        BadInput: A frame does not fit the shape, type and encoding.
    """
    indices = frames if frames is None or isinstance(frames, range) else range(frames)
    if shape is None and dtype is None and (series := find_series(client, run)):
        from ._series_hdf5 import export_series

        return export_series(series, Path(path), indices, missing, overwrite)
    if indices is None or shape is None or dtype is None:
        raise BadInput(f"give frames, shape and dtype, or if {run} is a Series no shape or dtype")
    if encoding not in ("raw", "bslz4"):
        raise BadInput(f'set encoding to "raw" or "bslz4", not {encoding!r}')
    form = _Form(tuple(shape), np.dtype(dtype), encoding)
    listing = _list(client, run.removesuffix("/"))
    plan = _plan(
        listing, Path(path), indices, missing, overwrite, 'write them, or pass missing="mark"'
    )
    with _write(client, plan, form, lambda id, frame: frame):
        pass
    return plan.outcome()


@dataclass(frozen=True)
class _Listing:
    """A run's frames as (index, record) in order, and the IDs of its other chunks."""

    run: str
    frames: list[tuple[int, Record]]
    others: list[str]


def _list(client: Client, run: str) -> _Listing:
    frames, others = [], []
    for record in client.list(f"{run}/"):
        name = record.id[len(run) + 1 :]
        if name.isascii() and name.isdigit():
            frames.append((int(name), record))
        else:
            others.append(record.id)
    if not frames:
        # Only `locate` tells a retired run from one that never was.
        with suppress(NotFound):
            client.locate(f"{run}/")
        raise NotFound(f"{run} has no frames; check its name")
    return _Listing(run, sorted(frames, key=lambda frame: frame[0]), others)


@dataclass(frozen=True)
class _Plan:
    """Which frames go into which file."""

    run: str
    path: Path
    indices: range
    records: dict[int, Record]
    gaps: list[range]
    left_out: int
    overwrite: bool

    def outcome(self) -> Exported:
        return Exported(len(self.records), self.gaps, self.left_out)


def _plan(
    listing: _Listing, path: Path, indices: range, missing: str, overwrite: bool, advice: str
) -> _Plan:
    """`advice` says what to do about missing frames."""
    _check_request(path, indices, missing, overwrite)
    run = listing.run
    records: dict[int, Record] = {}
    for index, record in listing.frames:
        if index in indices and (first := records.setdefault(index, record)) is not record:
            raise BadInput(f"{first.id} and {record.id} are both frame {index}; get them by ID")
    if not records:
        raise NotFound(f"{run} has none of these frames; check its name")
    gaps = _gaps(records, indices)
    _check_gaps(run, gaps, missing, advice)
    left_out = len(listing.frames) + len(listing.others) - len(records)
    return _Plan(run, path, indices, records, gaps, left_out, overwrite)


def _check_request(path: Path, indices: range, missing: str, overwrite: bool) -> None:
    if not indices or indices.step != 1:
        raise BadInput("give frames as a count above 0, or as a range with no step")
    if missing not in ("raise", "mark"):
        raise BadInput(f'set missing to "raise" or "mark", not {missing!r}')
    if path.exists() and not overwrite:
        raise FileExistsError(f"{path} exists; choose another name, or pass overwrite=True")


def _check_gaps(run: str, gaps: list[range], missing: str, advice: str) -> None:
    if gaps and missing == "raise":
        raise MissingFrames(f"{_describe(run, gaps)}; {advice}", gaps)
    if _count(gaps) > _MAX_MARKED_FRAMES:
        limit = f"at most {_MAX_MARKED_FRAMES:,} can be marked, so ask for fewer frames"
        raise MissingFrames(f"{_describe(run, gaps)}; {limit}", gaps)


@contextmanager
def _new_file(path: Path, overwrite: bool) -> Iterator[h5py.File]:
    """An HDF5 file that appears whole, and whose datasets hold no bytes back.

    HDF5 would write those as h5py collects a dataset. On a full disk that error is only printed,
    and closing the file then crashes the interpreter.
    """
    access = h5py.h5p.create(h5py.h5p.FILE_ACCESS)
    access.set_libver_bounds(h5py.h5f.LIBVER_EARLIEST, h5py.h5f.LIBVER_LATEST)
    access.set_sieve_buf_size(0)
    access.set_cache(0, 0, 0, 0)
    with draft_of(path, overwrite=overwrite) as draft:
        with h5py.File(h5py.h5f.create(bytes(draft), h5py.h5f.ACC_EXCL, fapl=access)) as file:
            yield file


@contextmanager
def _write(
    client: Client, plan: _Plan, form: _Form, unwrap: Callable[[str, bytes], bytes]
) -> Iterator[h5py.Group]:
    """Copies the frames, and then gives the entry for the caller to add to."""
    with _new_file(plan.path, plan.overwrite) as file:
        data = _lay_out(file, plan.run, form, plan.indices, plan.gaps)
        stored = _read(client, plan.records.values())
        for (index, record), chunk in zip(plan.records.items(), stored, strict=True):
            frame = unwrap(record.id, chunk)
            form.check(record.id, frame)
            data.id.write_direct_chunk((index - plan.indices.start, *[0] * len(form.shape)), frame)
        yield file["entry"]


@dataclass(frozen=True)
class _Form:
    """What every frame must be. HDF5 takes a direct chunk on trust, so it is checked here."""

    shape: tuple[int, ...]
    dtype: np.dtype[np.generic]
    encoding: str

    def __post_init__(self) -> None:
        if self.dtype.kind not in "iuf" or min(self.shape, default=0) < 1:
            raise BadInput("give a shape like (2162, 2068), and an integer or floating dtype")

    @property
    def fill(self) -> float:
        return math.nan if self.dtype.kind == "f" else np.iinfo(self.dtype.name).max

    def check(self, id: str, frame: bytes) -> None:
        size = min(math.prod(self.shape) * self.dtype.itemsize, sys.maxsize)
        codec = None if self.encoding == "raw" else self.encoding
        if not fits(frame, codec, size, self.dtype.itemsize):
            raise BadInput(
                f"{id} ({len(frame)} bytes) is not a {self.encoding} frame of {self.shape} "
                f"{self.dtype}; check the shape, dtype and encoding"
            )


def _gaps(present: Iterable[int], indices: range) -> list[range]:
    posts = pairwise([indices.start - 1, *present, indices.stop])
    return [range(before + 1, after) for before, after in posts if after > before + 1]


def _count(gaps: list[range]) -> int:
    """`len` fails on a range of 2**63, which a detector may announce."""
    return sum(gap.stop - gap.start for gap in gaps)


def _describe(run: str, gaps: list[range]) -> str:
    names = [f"{gap[0]}-{gap[-1]}" if gap[1:] else str(gap[0]) for gap in gaps[:_GAPS_NAMED]]
    listed = ", ".join(names) + (", ..." if len(gaps) > _GAPS_NAMED else "")
    return f"{run} lacks {_count(gaps)} frames ({listed})"


def _read(client: Client, records: Iterable[Record]) -> Iterator[bytes]:
    """In order, with a bounded number of reads ahead."""
    with ThreadPoolExecutor(_READS_IN_FLIGHT) as pool:
        reads: deque[Future[bytes]] = deque()
        for record in records:
            reads.append(pool.submit(client.get, record))
            if len(reads) == _READS_IN_FLIGHT:
                yield reads.popleft().result()
        while reads:
            yield reads.popleft().result()


def _group(parent: h5py.Group, name: str, nx_class: str, **attributes: object) -> h5py.Group:
    group = parent.create_group(name)
    group.attrs.update(NX_class=nx_class, **attributes)
    return group


def _entry(file: h5py.File, run: str) -> tuple[h5py.Group, h5py.Group]:
    """Makes the entry and its detector."""
    entry = _group(file, "entry", "NXentry", default="data")
    entry["title"] = run
    return entry, _group(_group(entry, "instrument", "NXinstrument"), "detector", "NXdetector")


def _lay_out(
    file: h5py.File,
    run: str,
    form: _Form,
    indices: range,
    gaps: list[range],
    modules: tuple[int, ...] = (),
) -> h5py.Dataset:
    now = datetime.now(timezone.utc).isoformat(timespec="seconds")
    file.attrs.update(default="entry", creator=f"chunkcast {__version__}", file_time=now)
    entry, detector = _entry(file, run)
    data = detector.create_dataset(
        "data",
        shape=(len(indices), *modules, *form.shape),
        chunks=(1, *[1] * len(modules), *form.shape),
        dtype=form.dtype,
        fillvalue=form.fill,
        **_FILTERS[form.encoding],
    )
    data.attrs["target"] = data.name

    present = np.ones(len(indices), np.uint8)
    for gap in gaps:
        present[gap.start - indices.start : gap.stop - indices.start] = 0
    axes = ["frame_number", *["."] * (data.ndim - 1)]
    plot = _group(entry, "data", "NXdata", signal="data", axes=axes, frame_number_indices=0)
    plot["data"] = data
    plot["frame_number"] = np.arange(indices.start, indices.stop)
    plot["frame_present"] = present
    return data
