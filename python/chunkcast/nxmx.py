"""Export of a detector's series as NXmx, which DIALS opens. Needs the `dectris` extra."""

from __future__ import annotations

import argparse
import os
import sys
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any, Literal

import h5py
import numpy as np

from . import BadInput, Client, Conflict, Error
from .dectris import Image, image_of, start_of
from .hdf5 import Exported, _Form, _group, _plan, _write

__all__ = ["Site", "export"]

_REQUIRED = [
    "arm_date",
    "frame_time",
    "incident_wavelength",
    "number_of_images",
    "pixel_size_x",
    "pixel_size_y",
    "sensor_material",
    "sensor_thickness",
]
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
    ("countrate_correction_applied", "countrate_correction_enabled", None),
    ("flatfield_applied", "flatfield_enabled", None),
    ("pixel_mask_applied", "pixel_mask_enabled", None),
]


@dataclass(frozen=True)
class Site:
    """What NXmx needs and the stream does not say.

    Attributes:
        rotation_axis: In NeXus coordinates, where z follows the beam and y points up.
        distance: From the sample to the detector, in metres. By default, as the stream says.
    """

    sample: str = "unknown"
    instrument: str = "unknown"
    source: str = "unknown"
    rotation_axis: Sequence[float] = (-1.0, 0.0, 0.0)
    distance: float | None = None


def export(
    client: Client,
    series: str,
    path: str | os.PathLike[str],
    *,
    site: Site | None = None,
    channel: str | None = None,
    missing: Literal["raise", "mark"] = "raise",
    overwrite: bool = False,
) -> Exported:
    """Writes a series with the detector's own geometry. Images are copied without recompressing.

    The file appears whole and fsynced, or not at all. `missing` and the errors are as for
    `chunkcast.hdf5.export`, and the number of frames is what the `start` message announced.
    """
    series, site = series.removesuffix("/"), site or Site()
    start = start_of(client, series)
    if lacking := [name for name in _REQUIRED if name not in start]:
        raise BadInput(f"{series}/start lacks {', '.join(lacking)}, which NXmx needs")
    origin = _origin(start, site)
    plan = _plan(client, series, Path(path), range(start["number_of_images"]), missing, overwrite)
    if plan.conflicts:
        raise Conflict(f"{series} may be a mixture of two series; see {plan.conflicts[0]}")

    first_id = next(iter(plan.ids.values()))
    first = image_of(first_id, client.get(first_id), channel)

    def unwrap(id: str, message: bytes) -> bytes:
        image = image_of(id, message, channel)
        if (image.shape, image.dtype, image.encoding) != (first.shape, first.dtype, first.encoding):
            raise BadInput(f"{id} differs from {first_id} in shape, type or compression")
        return image.data

    with _write(client, plan, _Form(first.shape, first.dtype, first.encoding), unwrap) as entry:
        _describe_entry(entry, start, site)
        _describe_sample(_group(entry, "sample", "NXsample"), start, site)
        _describe_detector(entry["instrument/detector"], start, first, origin, channel)
    return plan.outcome()


def _origin(start: Mapping[str, Any], site: Site) -> tuple[float, float, float]:
    """Where the first pixel is, in metres from the sample."""
    try:
        if site.distance is None:
            x, y, z = start["detector_translation"]
            return x, y, abs(z)
        x, y = (start[f"beam_center_{it}"] * start[f"pixel_size_{it}"] for it in "xy")
        return x, y, site.distance
    except KeyError as lacking:
        raise BadInput(f"the series has no {lacking}; give the distance yourself") from None


def _field(group: h5py.Group, name: str, value: Any, units: str | None = None) -> h5py.Dataset:
    field = group.create_dataset(name, data=value)
    if units:
        field.attrs["units"] = units
    return field


def _axis(
    group: h5py.Group,
    name: str,
    value: Any,
    units: Literal["m", "deg"],
    vector: Sequence[float],
    depends_on: str = ".",
    offset: Sequence[float] = (0, 0, 0),
) -> str:
    """Writes a NeXus transformation, and returns its path."""
    axis = _field(group, name, value, units)
    axis.attrs.update(
        transformation_type="rotation" if units == "deg" else "translation",
        vector=np.array(vector, float) / np.linalg.norm(vector),
        offset=np.array(offset, float),
        offset_units="m",
        depends_on=depends_on,
    )
    return str(axis.name)


def _describe_entry(entry: h5py.Group, start: Mapping[str, Any], site: Site) -> None:
    def in_utc(time: datetime) -> str:
        return time.astimezone(timezone.utc).isoformat().replace("+00:00", "Z")

    duration = timedelta(seconds=start["frame_time"] * start["number_of_images"])
    entry["definition"] = "NXmx"
    entry["start_time"] = in_utc(start["arm_date"])
    entry["end_time_estimated"] = in_utc(start["arm_date"] + duration)
    _group(entry, "source", "NXsource")["name"] = site.source
    entry["instrument/name"] = site.instrument
    beam = _group(entry["instrument"], "beam", "NXbeam")
    _field(beam, "incident_wavelength", float(start["incident_wavelength"]), "angstrom")


def _describe_sample(sample: h5py.Group, start: Mapping[str, Any], site: Site) -> None:
    """Only the axis that turns places the sample. The stream gives no direction for the others."""
    axes = start.get("goniometer") or {"omega": {"start": 0.0, "increment": 0.0}}
    turning = [name for name, axis in axes.items() if axis["increment"]]
    if len(turning) > 1:
        raise BadInput(f"{' and '.join(turning)} turn at once, and only one direction is known")
    name = turning[0] if turning else "omega" if "omega" in axes else next(iter(axes))
    steps = np.arange(start["number_of_images"], dtype=float)
    angles = axes[name]["start"] + axes[name]["increment"] * steps
    transformations = _group(sample, "transformations", "NXtransformations")
    sample["name"] = site.sample
    sample["depends_on"] = _axis(transformations, name, angles, "deg", site.rotation_axis)
    for other in axes.keys() - {name}:
        positioner = _group(sample, other, "NXpositioner")
        _field(positioner, "value", float(axes[other]["start"]), "deg")


def _describe_detector(
    detector: h5py.Group,
    start: Mapping[str, Any],
    image: Image,
    origin: tuple[float, float, float],
    channel: str | None,
) -> None:
    for name, source, units in _DETECTOR_FIELDS:
        if source in start:
            _field(detector, name, float(start[source]) if units else start[source], units)
    x, y, distance = origin
    _field(detector, "distance", float(distance), "m")
    detector["bit_depth_readout"] = detector["bit_depth_image"] = 8 * image.dtype.itemsize
    channel = channel or next(iter(start.get("channels", [])), None)
    for name in ("pixel_mask", "flatfield"):
        array = Image.from_cbor(start.get(name, {}).get(channel))
        if array is not None:
            detector.create_dataset(name, data=array.pixels(), compression="gzip")

    transformations = _group(detector, "transformations", "NXtransformations")
    placed = _axis(transformations, "translation", [float(distance)], "m", (0, 0, 1))
    detector["depends_on"] = placed
    module = _group(detector, "module", "NXdetector_module")
    module["data_origin"] = [0, 0]
    module["data_size"] = image.shape
    corner = _axis(module, "module_offset", 0.0, "m", (1, 0, 0), placed, (x, y, 0))
    _axis(module, "fast_pixel_direction", start["pixel_size_x"], "m", (-1, 0, 0), corner)
    _axis(module, "slow_pixel_direction", start["pixel_size_y"], "m", (0, -1, 0), corner)


def main() -> None:
    """The command `chunkcast-nxmx`."""
    parser = argparse.ArgumentParser(description="Export a detector's series as an NXmx file.")
    parser.add_argument("series", help="as `chunkcast ingest` printed it")
    parser.add_argument("file")
    parser.add_argument("--cluster", help="the cluster file [default: $CHUNKCAST_CLUSTER]")
    parser.add_argument("--channel", help="such as threshold_1, if the series has several")
    parser.add_argument("--missing", choices=["raise", "mark"], default="raise")
    parser.add_argument("--overwrite", action="store_true")
    for name in ("sample", "instrument", "source"):
        parser.add_argument(f"--{name}", default="unknown", help=f"the name of the {name}")
    parser.add_argument("--rotation-axis", type=float, nargs=3, default=Site.rotation_axis)
    parser.add_argument("--distance", type=float, help="in metres [default: the detector's word]")
    given = parser.parse_args()
    site = Site(given.sample, given.instrument, given.source, given.rotation_axis, given.distance)
    options = {"channel": given.channel, "missing": given.missing, "overwrite": given.overwrite}
    try:
        with Client(given.cluster) as client:
            exported = export(client, given.series, given.file, site=site, **options)
    except FileExistsError:
        sys.exit(f"chunkcast-nxmx: {given.file} exists; choose another name, or pass --overwrite")
    except (Error, OSError) as error:
        sys.exit(f"chunkcast-nxmx: {error}")
    marked = sum(map(len, exported.gaps))
    print(f"{given.file}: {exported.frames} images, and {marked} marked as missing")
