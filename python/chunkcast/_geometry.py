"""Where the detector and the sample are, from a checked `start` message and the user's word.

Coordinates are those of NeXus: z follows the beam, and y points up.
"""

from __future__ import annotations

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import BadInput

_USUAL_ROTATION_AXIS = (-1.0, 0.0, 0.0)
_USUAL_ORIENTATION = (-1.0, 0.0, 0.0, 0.0, -1.0, 0.0)
SAMPLE_AXES = ("omega", "chi", "kappa", "phi")
# The stream lists it with the goniometer's axes, but it swings the detector about the sample.
_DETECTOR_AXIS = "two_theta"
# Two statements of one thing may differ by this much, since some firmware rounds to 32 bits.
_PIXEL_TOLERANCE = 0.05
_TOLERANCE = 1e-5

Vector = NDArray[np.float64]


@dataclass(frozen=True)
class Site:
    """What NXmx needs and the stream does not say. In vectors, z follows the beam and y points up.

    Attributes:
        rotation_axis: The direction of the sample's axis that turns, as it lies during this
            series. By default (-1, 0, 0) for omega, and for phi while it is parallel to that.
        distance: From the sample to the detector, in metres. By default, as the stream says.
        axes: The direction of each axis while all are at 0, from the goniometer's base to the
            sample. "two_theta" may be among them, or alone.
        detector_orientation: The direction in which a row of pixels runs, and then a column.
            By default (-1, 0, 0, 0, -1, 0), unless Stream V1 says otherwise.
        beam_center: Where the beam hits, as x and y in pixels. By default, as the stream says.
    """

    sample: str = "unknown"
    instrument: str = "unknown"
    source: str = "unknown"
    rotation_axis: Sequence[float] | None = None
    distance: float | None = None
    axes: Mapping[str, Sequence[float]] = field(default_factory=dict, hash=False)
    detector_orientation: Sequence[float] | None = None
    beam_center: Sequence[float] | None = None


@dataclass(frozen=True)
class Rotation:
    """In degrees. The increment is never negative."""

    name: str
    vector: Vector
    start: float
    increment: float


@dataclass(frozen=True)
class Geometry:
    """`corner` is the first pixel's, in metres from where the beam hits while two_theta is 0."""

    sample_axes: list[Rotation]
    two_theta: Rotation | None
    distance: float
    corner: Vector
    fast: Vector
    slow: Vector


def geometry_of(start: Mapping[str, Any], site: Site) -> Geometry:
    """Raises `BadInput` if the geometry is unknown, impossible or contradicts itself."""
    angles = dict(start.get("goniometer", {}))
    swing = angles.pop(_DETECTOR_AXIS, {})
    two_theta = None
    if any(swing.values()):
        if _DETECTOR_AXIS not in site.axes:
            raise BadInput(
                "two_theta swings the detector, and the stream does not say which way; pass "
                "--axis two_theta X Y Z, where -1 0 0 lifts it for a positive angle"
            )
        two_theta = _rotation(_DETECTOR_AXIS, site.axes[_DETECTOR_AXIS], swing)
    fast, slow = _orientation(start, site)
    distance, corner = _distance(start, site), _corner(start, site, fast, slow)
    return Geometry(_sample_axes(angles, site), two_theta, distance, corner, fast, slow)


def _sample_axes(angles: Mapping[str, Mapping[str, float]], site: Site) -> list[Rotation]:
    """From the base to the sample."""
    in_use = [name for name, axis in angles.items() if any(axis.values())]
    if given := {name: it for name, it in site.axes.items() if name != _DETECTOR_AXIS}:
        if site.rotation_axis is not None:
            raise BadInput("give the sample's axes by --axis or by --rotation-axis, not both")
        if lacking := [name for name in in_use if name not in given]:
            raise BadInput(f"{lacking[0]} is not at 0, so pass --axis {lacking[0]} X Y Z too")
        return [_rotation(name, it, angles.get(name, {})) for name, it in given.items()]

    every_axis = "pass --axis NAME X Y Z for each axis, from the goniometer's base to the sample"
    if unknown := [name for name in in_use if name not in SAMPLE_AXES]:
        raise BadInput(
            f"the axis {unknown[0]} is not at 0, and what it moves is unknown; if it turns the "
            f"sample, {every_axis}, and if it does not matter, pass --ignore {unknown[0]}"
        )
    turning = [name for name in in_use if angles[name]["increment"]]
    if len(turning) > 1:
        raise BadInput(f"{' and '.join(turning)} turn at once; {every_axis}")
    # Omega carries the others. They change how the crystal is mounted, which indexing finds anyway.
    name = turning[0] if turning else "omega"
    is_usual = name == "omega" or (name == "phi" and not {"chi", "kappa"} & set(in_use))
    if site.rotation_axis is None and not is_usual:
        raise BadInput(
            f"{name} turns, and the stream does not say which way it points; {every_axis}, or "
            "--rotation-axis X Y Z as it lay during this series"
        )
    vector = _USUAL_ROTATION_AXIS if site.rotation_axis is None else site.rotation_axis
    return [_rotation(name, vector, angles.get(name, {}))]


def _rotation(name: str, direction: Sequence[float], angles: Mapping[str, float]) -> Rotation:
    if not name.isidentifier():
        raise BadInput(f"{name!r} cannot be the name of an axis in NeXus")
    start, increment = angles.get("start", 0.0), angles.get("increment", 0.0)
    # Rising angles about the opposite vector are the same motion, and DIALS fails on falling ones.
    sign = -1.0 if increment < 0 else 1.0
    return Rotation(name, sign * _unit(name, direction), sign * start, sign * increment)


def _unit(name: str, direction: Sequence[float]) -> Vector:
    length = math.hypot(*direction)
    if len(direction) != 3 or not 0 < length < math.inf:
        raise BadInput(f"the direction of {name} must be three numbers that are not all 0")
    return np.array([it / length for it in direction])


def _orientation(start: Mapping[str, Any], site: Site) -> tuple[Vector, Vector]:
    both = site.detector_orientation
    if both is None:
        both = start.get("detector_orientation", _USUAL_ORIENTATION)
    fast, slow = _unit("the detector's rows", both[:3]), _unit("the detector's columns", both[3:])
    if max(abs(fast[2]), abs(slow[2]), abs(fast @ slow)) > _TOLERANCE:
        raise BadInput(
            "the detector's orientation must be two directions that are square to each other and "
            "to the beam; only two_theta may tilt it"
        )
    return fast, slow


def _distance(start: Mapping[str, Any], site: Site) -> float:
    if site.distance is not None:
        if not 0 < site.distance < math.inf:
            raise BadInput("give a distance above 0, in metres")
        return site.distance
    # Detectors give the translation's z a minus sign, though they are downstream of the sample.
    stated = [abs(it) for it in start.get("detector_translation", [])[2:]]
    stated += [start["detector_distance"]] if "detector_distance" in start else []
    if min(stated, default=0) <= 0:
        raise BadInput("the detector was not told its distance; pass --distance METRES")
    if not math.isclose(stated[0], stated[-1], rel_tol=_TOLERANCE):
        raise BadInput(
            f"the series has two distances, {stated[0]:g} and {stated[-1]:g} m; pass --distance"
        )
    return float(stated[0])


def _corner(start: Mapping[str, Any], site: Site, fast: Vector, slow: Vector) -> Vector:
    steps = np.array([fast * start["pixel_size_x"], slow * start["pixel_size_y"]])
    if site.beam_center is not None:
        if len(site.beam_center) != 2 or not all(map(math.isfinite, site.beam_center)):
            raise BadInput("give the beam centre as two numbers, in pixels")
        return np.array(-np.array(site.beam_center, float) @ steps)
    # Either is (0, 0) until it is set, and some firmware never puts the centre in the translation.
    across = start.get("detector_translation", ())[:2]
    corner = np.array([*across, 0.0]) if any(across) else None
    centre = np.array([start.get(it, math.nan) for it in ("beam_center_x", "beam_center_y")], float)
    if np.isnan(centre).any() or (corner is None and not centre.any()):
        if corner is None:
            raise BadInput("the detector was not told its beam centre; pass --beam-center X Y")
        return corner
    if corner is not None:
        implied = -(steps @ corner) / (steps**2).sum(axis=1)
        if np.abs(implied - centre).max() > _PIXEL_TOLERANCE:
            raise BadInput(
                f"the series contradicts itself: its beam centre is ({centre[0]:g}, "
                f"{centre[1]:g}), and its detector_translation puts the beam at ({implied[0]:g}, "
                f"{implied[1]:g}). If the detector is mounted another way up, pass "
                "--detector-orientation; if not, --ignore whichever is wrong"
            )
    return np.array(-centre @ steps)
