"""Export of a detector's series as NXmx, which DIALS opens. Needs the `dectris` extra."""

from __future__ import annotations

import argparse
import json
import os
import sys
import warnings
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any, Literal

import h5py
import numpy as np
from numpy.typing import NDArray

from . import BadInput, Client, Conflict, Error
from ._geometry import SAMPLE_AXES, Geometry, Rotation, Site, Vector, geometry_of
from ._start import checked
from .dectris import Image, _choose, _decode, start_of
from .hdf5 import Exported, _entry, _Form, _group, _list, _Listing, _new_file, _Plan, _plan, _write

__all__ = ["Site", "export"]

# The detector's fields in NXmx, their names in the `start` message, and their units.
_DETECTOR_FIELDS = [
    ("beam_center_x", "beam_center_x", "pixel"),
    ("beam_center_y", "beam_center_y", "pixel"),
    ("count_time", "count_time", "s"),
    ("frame_time", "frame_time", "s"),
    ("x_pixel_size", "pixel_size_x", "m"),
    ("y_pixel_size", "pixel_size_y", "m"),
    ("sensor_thickness", "sensor_thickness", "m"),
    ("sensor_material", "sensor_material", None),
    ("description", "detector_description", None),
    ("serial_number", "detector_serial_number", None),
    ("saturation_value", "saturation_value", None),
]
_DETECTOR_FLAGS = {
    "countrate_correction_applied": "countrate_correction_enabled",
    "flatfield_applied": "flatfield_enabled",
    "pixel_mask_applied": "pixel_mask_enabled",
    "virtual_pixel_interpolation_applied": "virtual_pixel_interpolation_enabled",
}
_TABLES = ("pixel_mask", "flatfield")
_IMAGE_TIMES = ("start_time", "stop_time", "real_time")


def export(
    client: Client,
    series: str,
    path: str | os.PathLike[str],
    *,
    site: Site | None = None,
    channel: str | None = None,
    frames: int | range | None = None,
    ignore: Collection[str] = (),
    missing: Literal["raise", "mark"] = "raise",
    overwrite: bool = False,
    link: str | None = None,
) -> Exported:
    """Writes a series with the detector's own geometry. Images are copied without recompressing.

    The file appears whole and fsynced, or not at all. `missing` and the errors are as for
    `chunkcast.hdf5.export`. A geometry that is unknown or contradicts itself raises `BadInput`.
    The result's `left_out` counts the stored images that are not among `frames`.

    Args:
        frames: How many images were taken, or the range of those to write. By default, all that
            were announced and any that came beyond them.
        ignore: Fields and axes of the `start` message that are wrong or do not matter. With
            "resumed", you vouch that the detector did not restart within a series with that mark.
        link: Writes only a master, whose images are `/entry/data/data` in the file of this name.
            It reads one image, lacks the images' own times, and is the same every time.
    """
    series, site = series.removesuffix("/"), site or Site()
    sent = start_of(client, series)
    ignore = [ignore] if isinstance(ignore, str) else ignore
    start = checked(f"{series}/start", sent, ignore)
    geometry = geometry_of(start, site)
    if site.beam_center is not None:
        start["beam_center_x"], start["beam_center_y"] = site.beam_center
    listing = _list(client, series)
    _check_is_one_series(listing, ignore)
    plan = _plan_series(listing, Path(path), start, frames, "mark" if link else missing, overwrite)

    if channel is None and len(announced := start.get("channels", [])) > 1:
        raise BadInput(f"{series} has the channels {', '.join(announced)}; choose one by --channel")
    first_id = next(iter(plan.records.values())).id
    channel, first = _choose(first_id, _decode(first_id, client.get(first_id)), channel)
    _check_shape(first_id, first, start)
    tables = _tables(start, channel, first)
    details = _ImageDetails(plan.indices)

    def unwrap(id: str, stored: bytes) -> bytes:
        message = _decode(id, stored)
        _, image = _choose(id, message, channel)
        if (image.shape, image.dtype, image.encoding) != (first.shape, first.dtype, first.encoding):
            raise BadInput(f"{id} differs from {first_id} in shape, type or compression")
        details.add(int(id.rpartition("/")[2]), message)
        return image.data

    form = _Form(first.shape, first.dtype, first.encoding)
    with _link(plan, link) if link else _write(client, plan, form, unwrap) as entry:
        detector = entry["instrument/detector"]
        _describe_entry(entry, start, site, plan.indices)
        _describe_sample(_group(entry, "sample", "NXsample"), start, site, geometry, plan.indices)
        _describe_detector(detector, start, first, channel, tables)
        entry["data" if link else "data/data"].attrs["channel"] = str(channel)
        _place_detector(detector, start, first, geometry, plan.indices)
        stream = _group(entry, "stream", "NXcollection")
        tableless = sent.keys() - {*_TABLES, "countrate_correction_lookup_table"}
        stream["start"] = _json({name: sent[name] for name in sent if name in tableless})
        details.write(detector, stream)
    if geometry.two_theta and geometry.two_theta.increment:
        warnings.warn("two_theta is scanned, and DIALS reads only its first angle", stacklevel=2)
    return plan.outcome()


@contextmanager
def _link(plan: _Plan, name: str) -> Iterator[h5py.Group]:
    with _new_file(plan.path, plan.overwrite) as file:
        file.attrs["default"] = "entry"
        entry, detector = _entry(file, plan.run)
        for group in (detector, _group(entry, "data", "NXdata", signal="data")):
            group["data"] = h5py.ExternalLink(name, "/entry/data/data")
        yield entry


def _check_is_one_series(listing: _Listing, ignore: Collection[str]) -> None:
    series = listing.run
    if conflict := next((id for id in listing.others if ".conflict-" in id[len(series) :]), None):
        raise Conflict(f"{series} may be a mixture of two series; see {conflict}")
    if f"{series}/resumed" in listing.others and "resumed" not in ignore:
        raise Conflict(
            f"{series} is a mixture of two series if the detector restarted in its course; if it "
            "did not, pass --ignore resumed"
        )


def _plan_series(
    listing: _Listing,
    path: Path,
    start: Mapping[str, Any],
    frames: int | range | None,
    missing: str,
    overwrite: bool,
) -> _Plan:
    series, taken = listing.run, listing.frames[-1][0] + 1
    if frames is None:
        if "number_of_images" not in start:
            raise BadInput(f"{series} announced no number of images; pass --frames COUNT")
        frames = max(start["number_of_images"], taken)
    indices = frames if isinstance(frames, range) else range(frames)
    advice = "pass --missing mark to mark them"
    if taken < indices.stop:
        advice += f", or --frames {taken} if the series was stopped early"
    return _plan(replace(listing, others=[]), path, indices, missing, overwrite, advice)


def _check_shape(id: str, image: Image, start: Mapping[str, Any]) -> None:
    if len(image.shape) != 2:
        raise BadInput(f"{id} has the shape {image.shape}, which is not that of an image")
    for name, size in zip(("image_size_y", "image_size_x"), image.shape, strict=True):
        if start.get(name, size) != size:
            raise BadInput(
                f"{id} has the shape {image.shape}, but {name} is {start[name]}; if the beam "
                f"centre is right for these images, pass --ignore {name}"
            )


def _tables(start: Mapping[str, Any], channel: str, image: Image) -> dict[str, NDArray[Any]]:
    """The channel's mask and flat field, if they were sent."""
    tables = {}
    for name in _TABLES:
        if channel in start.get(name, {}):
            table = Image.from_cbor(start[name][channel])
            if table is None or table.shape != image.shape:
                raise BadInput(
                    f"the series' {name} is not an array of the images' shape; to go without it, "
                    f"pass --ignore {name}"
                )
            tables[name] = table.pixels()
    return tables


class _ImageDetails:
    """What each image's message has beside its pixels. A missing time is NaN."""

    def __init__(self, indices: range) -> None:
        self._indices = indices
        self._times = {name: np.full(len(indices), np.nan) for name in _IMAGE_TIMES}
        self._user_data: dict[int, str] = {}

    def add(self, index: int, message: Mapping[str, Any]) -> None:
        for name, times in self._times.items():
            match message.get(name):
                case [int(ticks), int(rate)] if 0 <= ticks < 1 << 64 and rate > 0:
                    times[index - self._indices.start] = ticks / rate
        if message.get("user_data") not in (None, ""):
            self._user_data[index] = _json(message["user_data"])

    def write(self, detector: h5py.Group, stream: h5py.Group) -> None:
        for name, times in self._times.items():
            if not np.isnan(times).all():
                _field(detector, name, times, "s")
        if self._user_data:
            texts = [self._user_data.get(index, "null") for index in self._indices]
            stream.create_dataset("image_user_data", data=texts, dtype=h5py.string_dtype())


def _json(value: Any) -> str:
    """CBOR has more kinds of values and keys than JSON. Those become text."""

    def plain(value: Any) -> Any:
        if isinstance(value, Mapping):
            return {str(key): plain(it) for key, it in value.items()}
        return list(map(plain, value)) if isinstance(value, list | tuple) else value

    return json.dumps(plain(value), default=str)


def _field(group: h5py.Group, name: str, value: Any, units: str | None = None) -> h5py.Dataset:
    field = group.create_dataset(name, data=np.asarray(value, float) if units else value)
    if units:
        field.attrs["units"] = units
    return field


def _axis(
    group: h5py.Group,
    name: str,
    value: Any,
    units: Literal["m", "deg"],
    vector: Sequence[float] | Vector,
    depends_on: str,
    offset: Sequence[float] | Vector = (0, 0, 0),
) -> str:
    """Writes a NeXus transformation, and returns its path."""
    axis = _field(group, name, value, units)
    axis.attrs.update(
        transformation_type="rotation" if units == "deg" else "translation",
        vector=np.array(vector, float),
        offset=np.array(offset, float),
        offset_units="m",
        depends_on=depends_on,
    )
    return str(axis.name)


def _rotation(group: h5py.Group, axis: Rotation, indices: range, depends_on: str) -> str:
    """Writes each image's first and last angle. Without the last, one image would be a still."""
    angles = axis.start + axis.increment * np.arange(indices.start, indices.stop, dtype=float)
    _field(group, f"{axis.name}_end", angles + axis.increment, "deg")
    _field(group, f"{axis.name}_increment_set", axis.increment, "deg")
    return _axis(group, axis.name, angles, "deg", axis.vector, depends_on)


def _describe_entry(
    entry: h5py.Group, start: Mapping[str, Any], site: Site, indices: range
) -> None:
    def in_utc(time: datetime) -> str:
        """Old firmware names no time zone, and then neither does the file."""
        time = time.astimezone(timezone.utc) if time.tzinfo else time
        return time.isoformat().replace("+00:00", "Z")

    entry["definition"] = "NXmx"
    entry["start_time"] = in_utc(start["arm_date"])
    with suppress(OverflowError):
        duration = timedelta(seconds=start["frame_time"] * indices.stop)
        entry["end_time_estimated"] = in_utc(start["arm_date"] + duration)
    _group(entry, "source", "NXsource")["name"] = site.source
    entry["instrument/name"] = site.instrument
    beam = _group(entry["instrument"], "beam", "NXbeam")
    _field(beam, "incident_wavelength", start["incident_wavelength"], "angstrom")
    if "incident_energy" in start:
        _field(beam, "incident_energy", start["incident_energy"], "eV")


def _describe_sample(
    sample: h5py.Group, start: Mapping[str, Any], site: Site, geometry: Geometry, indices: range
) -> None:
    chain = geometry.sample_axes
    turning = [place for place, axis in enumerate(chain) if axis.increment]
    if turning and len(indices) == 1:
        # With one image, DIALS takes the last axis for the one that turns.
        chain = chain[: turning[-1] + 1]
    transformations, placed = _group(sample, "transformations", "NXtransformations"), "."
    for axis in chain:
        placed = _rotation(transformations, axis, indices, placed)
    sample["name"], sample["depends_on"] = site.sample, placed
    for name, angles in start.get("goniometer", {}).items():
        if name in SAMPLE_AXES and name not in transformations:
            _field(_group(sample, name, "NXpositioner"), "value", angles["start"], "deg")


def _describe_detector(
    detector: h5py.Group,
    start: Mapping[str, Any],
    image: Image,
    channel: str,
    tables: Mapping[str, NDArray[Any]],
) -> None:
    for name, source, units in _DETECTOR_FIELDS:
        if source in start:
            _field(detector, name, start[source], units)
    for name, source in _DETECTOR_FLAGS.items():
        if source in start:
            detector[name] = bool(start[source])
    detector["bit_depth_readout"] = detector["bit_depth_image"] = 8 * image.dtype.itemsize
    if channel in start.get("threshold_energy", {}):
        _field(detector, "threshold_energy", start["threshold_energy"][channel], "eV")
    for name, table in tables.items():
        detector.create_dataset(name, data=table, compression="gzip")


def _place_detector(
    detector: h5py.Group, start: Mapping[str, Any], image: Image, geometry: Geometry, indices: range
) -> None:
    _field(detector, "distance", geometry.distance, "m")
    chain = _group(detector, "transformations", "NXtransformations")
    arm = _rotation(chain, geometry.two_theta, indices, ".") if geometry.two_theta else "."
    placed = _axis(chain, "translation", [geometry.distance], "m", (0, 0, 1), arm)
    detector["depends_on"] = placed
    module = _group(detector, "module", "NXdetector_module")
    module["data_origin"] = [0, 0]
    module["data_size"] = image.shape
    corner = _axis(module, "module_offset", 0.0, "m", (1, 0, 0), placed, geometry.corner)
    _axis(module, "fast_pixel_direction", start["pixel_size_x"], "m", geometry.fast, corner)
    _axis(module, "slow_pixel_direction", start["pixel_size_y"], "m", geometry.slow, corner)


def _frames(text: str) -> range:
    first, dash, last = text.partition("-")
    if not first.isdecimal() or (dash and not last.isdecimal()):
        raise argparse.ArgumentTypeError("give a count like 8, or a range like 0-7")
    return range(int(first), int(last) + 1) if dash else range(int(first))


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="chunkcast-nxmx",
        description="Export a detector's series as an NXmx file.",
        epilog="In directions, z follows the beam and y points up.",
    )
    add = parser.add_argument
    add("series", help="as `chunkcast ingest` printed it")
    add("file")
    add("--cluster", help="the cluster file [default: $CHUNKCAST_CLUSTER]")
    add("--channel", help="such as threshold_1, if the series has several")
    add("--frames", type=_frames, help="a count like 8, or a range like 0-7 [default: all]")
    add("--missing", choices=["raise", "mark"], default="raise")
    add("--overwrite", action="store_true")
    add("--link", metavar="FILE", help="write only a master, whose images are in this HDF5 file")
    for name in ("sample", "instrument", "source"):
        add(f"--{name}", default="unknown", help=f"the name of the {name}")
    add(
        "--rotation-axis",
        type=float,
        nargs=3,
        metavar=("X", "Y", "Z"),
        help="the direction of the sample's axis that turns [default for omega: -1 0 0]",
    )
    add(
        "--axis",
        nargs=4,
        action="append",
        default=[],
        metavar=("NAME", "X", "Y", "Z"),
        help="the direction of two_theta, or of each of the sample's axes from the base upwards",
    )
    add(
        "--beam-center",
        type=float,
        nargs=2,
        metavar=("X", "Y"),
        help="in pixels [default: the detector's word]",
    )
    add("--distance", type=float, help="in metres [default: the detector's word]")
    add(
        "--detector-orientation",
        type=float,
        nargs=6,
        metavar="N",
        help="the direction of a row of pixels, and then of a column [default: -1 0 0 0 -1 0]",
    )
    add(
        "--ignore",
        nargs="+",
        action="extend",
        default=[],
        metavar="FIELD",
        help="fields or axes of the start message that are wrong or do not matter, or `resumed`",
    )
    return parser


def main() -> None:
    """The command `chunkcast-nxmx`."""
    parser = _parser()
    given = parser.parse_args()
    try:
        axes = {name: list(map(float, vector)) for name, *vector in given.axis}
    except ValueError:
        parser.error("give --axis a name and three numbers")
    names = (given.sample, given.instrument, given.source)
    detector = (given.detector_orientation, given.beam_center)
    site = Site(*names, given.rotation_axis, given.distance, axes, *detector)
    options = {
        it: vars(given)[it]
        for it in ("channel", "frames", "ignore", "missing", "overwrite", "link")
    }
    try:
        with Client(given.cluster) as client, warnings.catch_warnings(record=True) as warned:
            exported = export(client, given.series, given.file, site=site, **options)
    except FileExistsError:
        sys.exit(f"chunkcast-nxmx: {given.file} exists; choose another name, or pass --overwrite")
    except (Error, OSError) as error:
        sys.exit(f"chunkcast-nxmx: {error}")
    for warning in warned:
        print(f"chunkcast-nxmx: {warning.message}", file=sys.stderr)
    marked = sum(map(len, exported.gaps))
    beyond = f"; --frames left out {exported.left_out} stored images" if exported.left_out else ""
    print(f"{given.file}: {exported.frames} images, and {marked} marked as missing{beyond}")
