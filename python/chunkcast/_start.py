"""The fields of a `start` message, checked, so that an export never writes a guess."""

from __future__ import annotations

import math
from collections.abc import Callable, Collection, Mapping
from datetime import datetime
from typing import Any

from . import BadInput

# Planck's constant times the speed of light, in eV and angstroms.
_HC = 12398.42
_ELECTRON_REST_EV = 510998.95
_WAVELENGTH_TOLERANCE = 1e-3
# Electron microscopists often state only two or three digits.
_ELECTRON_TOLERANCE = 1e-2


def _is_number(value: Any) -> bool:
    return isinstance(value, int | float) and not isinstance(value, bool) and abs(value) < 1e30


def _is_positive(value: Any) -> bool:
    return _is_number(value) and value > 0


def _is_count(value: Any) -> bool:
    return isinstance(value, int) and 0 <= value < 1 << 64


def _is_text(value: Any) -> bool:
    return isinstance(value, str) and value.isprintable()


def _is_flag(value: Any) -> bool:
    return value in (0, 1)


def _is_map(value: Any) -> bool:
    return isinstance(value, Mapping)


def _is_energy(value: Any) -> bool:
    """The channel `difference` has two."""
    return _is_number(value) or _list_of(_is_number, 2)(value)


def _is_axis(value: Any) -> bool:
    return _map_of(_is_number)(value) and value.keys() == {"start", "increment"}


def _list_of(test: Callable[[Any], bool], length: int | None = None) -> Callable[[Any], bool]:
    return lambda it: (
        isinstance(it, list | tuple) and length in (None, len(it)) and all(map(test, it))
    )


def _map_of(test: Callable[[Any], bool]) -> Callable[[Any], bool]:
    return lambda it: _is_map(it) and all(map(_is_text, it)) and all(map(test, it.values()))


# Every field that is understood. docs/reference/nxmx.md says what becomes of each.
FIELDS: dict[str, Callable[[Any], bool]] = {
    "arm_date": lambda it: isinstance(it, datetime) and 1 < it.year < 9999,
    "beam_center_x": _is_number,
    "beam_center_y": _is_number,
    "channels": _list_of(_is_text),
    "count_time": _is_number,
    "countrate_correction_enabled": _is_flag,
    "countrate_correction_lookup_table": lambda it: True,
    "detector_description": _is_text,
    "detector_serial_number": _is_text,
    "detector_translation": _list_of(_is_number, 3),
    "flatfield": _is_map,
    "flatfield_enabled": _is_flag,
    "frame_time": lambda it: _is_number(it) and it >= 0,
    "goniometer": _map_of(_is_axis),
    "image_dtype": _is_text,
    "image_size_x": _is_count,
    "image_size_y": _is_count,
    "incident_energy": _is_positive,
    "incident_wavelength": _is_positive,
    "number_of_images": _is_count,
    "pixel_mask": _is_map,
    "pixel_mask_enabled": _is_flag,
    "pixel_size_x": _is_positive,
    "pixel_size_y": _is_positive,
    "saturation_value": _is_count,
    "sensor_material": _is_text,
    "sensor_thickness": _is_positive,
    "series_id": lambda it: True,
    "series_unique_id": lambda it: True,
    "threshold_energy": _map_of(_is_energy),
    "type": lambda it: it == "start",
    "user_data": lambda it: True,
    "virtual_pixel_interpolation_enabled": _is_flag,
    # Early firmware has these.
    "images_per_trigger": _is_count,
    "number_of_triggers": _is_count,
    "roi_mode": _is_text,
    # Only Stream V1 has these.
    "detector_distance": _is_number,
    "detector_orientation": _list_of(_is_number, 6),
    "settings": _is_map,
}
_REQUIRED = [
    "arm_date",
    "frame_time",
    "incident_wavelength",
    "pixel_size_x",
    "pixel_size_y",
    "sensor_material",
    "sensor_thickness",
]


def _can_have(wavelength: float, energy: float) -> bool:
    electron = _HC / math.sqrt(energy * (energy + 2 * _ELECTRON_REST_EV))
    is_x_ray = math.isclose(wavelength * energy, _HC, rel_tol=_WAVELENGTH_TOLERANCE)
    return is_x_ray or math.isclose(wavelength, electron, rel_tol=_ELECTRON_TOLERANCE)


def checked(id: str, sent: Mapping[str, Any], ignore: Collection[str]) -> dict[str, Any]:
    """The message without the fields and axes to `ignore`. Raises `BadInput` if it is in doubt."""
    start = {name: it for name, it in sent.items() if name not in ignore}
    if isinstance(axes := start.get("goniometer"), Mapping):
        start["goniometer"] = {name: it for name, it in axes.items() if name not in ignore}
    if start.get("settings") == {}:
        raise BadInput(
            f"{id} has no geometry, because Stream V1's `header_detail` was `none`; set it to "
            "`basic` or `all`. `open_array` reads the images of this series"
        )
    if unknown := [str(name) for name in start if name not in FIELDS]:
        raise BadInput(
            f"{id} has fields that are not understood, and may change the geometry; if they do "
            f"not, pass --ignore {' '.join(unknown)}"
        )
    for name, value in start.items():
        if not FIELDS[name](value):
            advice = "" if name in _REQUIRED else f"; to go without it, pass --ignore {name}"
            raise BadInput(f"{id} has an impossible {name}, {value!r:.200}{advice}")
    if lacking := [name for name in _REQUIRED if name not in start]:
        raise BadInput(f"{id} lacks {', '.join(lacking)}, which NXmx needs")
    wavelength, energy = start["incident_wavelength"], start.get("incident_energy")
    if energy and not _can_have(wavelength, energy):
        raise BadInput(
            f"{id} contradicts itself: neither X-rays nor electrons of {energy:g} eV have a "
            f"wavelength of {wavelength:g} angstroms; if the wavelength is right, pass --ignore "
            "incident_energy"
        )
    return start
