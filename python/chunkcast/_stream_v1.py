"""Translates a stored Stream V1 message, which is a list of parts, into the form of Stream V2."""

from __future__ import annotations

import json
import re
import struct
from collections.abc import Sequence
from contextlib import suppress
from datetime import datetime
from typing import Any

import numpy as np
from cbor2 import CBORTag

# CBOR's tags: for arrays, from RFC 8746, and for compressed bytes, from DECTRIS.
ARRAY_TAG = 40
TAG_OF_TYPE = {"uint8": 64, "uint16": 69, "uint32": 70, "float32": 85}
COMPRESSED_TAG = 56500

_CHANNEL = "threshold_1"
_NANOSECONDS = 10**9
_SAME_NAMES = """
    beam_center_x beam_center_y count_time frame_time sensor_material sensor_thickness
    detector_translation detector_distance detector_orientation
""".split()
_V2_NAMES = {name: name for name in _SAME_NAMES} | {
    "countrate_correction_applied": "countrate_correction_enabled",
    "countrate_correction_count_cutoff": "saturation_value",
    "description": "detector_description",
    "detector_number": "detector_serial_number",
    "flatfield_correction_applied": "flatfield_enabled",
    "photon_energy": "incident_energy",
    "pixel_mask_applied": "pixel_mask_enabled",
    "virtual_pixel_correction_applied": "virtual_pixel_interpolation_enabled",
    "wavelength": "incident_wavelength",
    "x_pixel_size": "pixel_size_x",
    "x_pixels_in_detector": "image_size_x",
    "y_pixel_size": "pixel_size_y",
    "y_pixels_in_detector": "image_size_y",
}


def translate(parts: Sequence[bytes]) -> dict[str, Any]:
    """Raises `LookupError`, `TypeError` or `ValueError` if the parts are not such a message."""
    first = _object(parts[0])
    fields = {"series_id": first["series"]}
    match first["htype"]:
        case "dheader-1.0":
            return fields | {"type": "start"} | _start(first.get("header_detail"), parts[1:])
        case "dimage-1.0":
            return fields | {"type": "image", "image_id": first["frame"]} | _image(parts[1:])
    raise ValueError("it is neither a header nor an image")


def _start(detail: str | None, parts: Sequence[bytes]) -> dict[str, Any]:
    if detail == "none" or not parts:
        return {"settings": {}} | _appendix(parts)
    settings = _object(parts[0])
    start = {new: settings[old] for old, new in _V2_NAMES.items() if old in settings}
    start |= {"settings": settings, "channels": [_CHANNEL], "goniometer": {}}
    for name, value in settings.items():
        axis, _, key = name.rpartition("_")
        if key in ("start", "increment"):
            start["goniometer"].setdefault(axis, {"start": 0.0, "increment": 0.0})[key] = value
        elif key == "axis" and axis != "detector_orientation":
            # It may be a direction, so it stays where an export will ask about it.
            start[name] = value
    if "threshold_energy" in settings:
        start["threshold_energy"] = {_CHANNEL: settings["threshold_energy"]}
    with suppress(KeyError, TypeError, ValueError):
        # Python 3.10 takes only three or six decimals, and no `Z`.
        date = re.sub(r"\.\d+", lambda it: f"{it[0]:0<7.7}", settings["data_collection_date"])
        start["arm_date"] = datetime.fromisoformat(date.replace("Z", "+00:00"))
    if all(isinstance(settings.get(it), int) for it in ("nimages", "ntrigger")):
        # In the "enable" modes each trigger gives one image.
        each = 1 if settings.get("trigger_mode") in ("inte", "exte") else settings["nimages"]
        start["number_of_images"] = each * settings["ntrigger"]

    # The flat field, the mask and the count rates each have a description and then their bytes.
    rest = parts[1:]
    while detail == "all" and len(rest) > 1:
        form = _object(rest[0])
        for name, mark in (("flatfield", "flatfield"), ("pixel_mask", "pixelmask")):
            # Some firmware sends a table that it lacks with no shape and no bytes.
            if mark in form["htype"] and (form.get("shape") or rest[1]):
                start[name] = {_CHANNEL: _array(form, rest[1])}
        rest = rest[2:]
    return start | _appendix(rest)


def _image(parts: Sequence[bytes]) -> dict[str, Any]:
    form, pixels = _object(parts[0]), parts[1]
    times = _object(parts[2]) if len(parts) > 2 else {}
    return {
        "data": {_CHANNEL: _array(form, pixels)},
        **{it: [times[it], _NANOSECONDS] for it in times if it.endswith("_time")},
        **_appendix(parts[3:]),
    }


def _array(form: dict[str, Any], data: bytes) -> CBORTag:
    width, height = form["shape"]
    tag = TAG_OF_TYPE[form["type"]]
    bits = 8 * np.dtype(form["type"]).itemsize
    encoding = form.get("encoding", "<")
    content: bytes | CBORTag
    if encoding == "<":
        content = data
    elif encoding == f"bs{bits}-lz4<":
        content = CBORTag(COMPRESSED_TAG, ["bslz4", bits // 8, data])
    elif encoding == "lz4<":
        content = CBORTag(COMPRESSED_TAG, ["lz4", 0, _frame_lz4(data, width * height * bits // 8)])
    else:
        raise ValueError(f"the encoding {encoding!r} is unknown for {form['type']}")
    return CBORTag(ARRAY_TAG, [[height, width], CBORTag(tag, content)])


def _frame_lz4(block: bytes, size: int) -> bytes:
    """Stream V1 sends one bare LZ4 block, and HDF5 wants the lengths before it."""
    if not isinstance(size, int) or not 0 < size < 1 << 31:
        raise ValueError("its shape is impossible")
    if len(block) == size:
        raise ValueError("HDF5 would take its LZ4 block, which saves no byte, for plain pixels")
    return struct.pack(">QII", size, size, len(block)) + block


def _appendix(parts: Sequence[bytes]) -> dict[str, Any]:
    return {"user_data": b"".join(parts).decode(errors="backslashreplace")} if parts else {}


def _object(part: bytes) -> dict[str, Any]:
    value = json.loads(part)
    if not isinstance(value, dict):
        raise ValueError("a part is not a JSON object")
    return value
