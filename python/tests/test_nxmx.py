"""An export has every image and the detector's true geometry, or it refuses."""

import json
import re
import sys
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

import cbor2
import h5py
import numpy as np
import pytest
from conftest import Cluster
from numpy.typing import NDArray
from test_detector import SHAPE, image, message

import chunkcast
from chunkcast import nxmx
from chunkcast.array import open_array

PIXEL, BEAM_X, BEAM_Y, DISTANCE = 75e-6, 21.5, 10.25, 0.1
DETECTOR = "entry/instrument/detector"
START = {
    "arm_date": datetime(2026, 1, 1, tzinfo=timezone.utc),
    "beam_center_x": BEAM_X,
    "beam_center_y": BEAM_Y,
    "channels": ["threshold_1"],
    "detector_translation": [BEAM_X * PIXEL, BEAM_Y * PIXEL, -DISTANCE],
    "frame_time": 0.01,
    "goniometer": {"omega": {"start": 10.0, "increment": 0.5}},
    "image_size_x": SHAPE[1],
    "image_size_y": SHAPE[0],
    "incident_energy": 12398.4,
    "incident_wavelength": 1.0,
    "number_of_images": 3,
    "pixel_size_x": PIXEL,
    "pixel_size_y": PIXEL,
    "sensor_material": "Si",
    "sensor_thickness": 450e-6,
}


def axes(**angles: tuple[float, float]) -> dict[str, Any]:
    return {"goniometer": {name: {"start": a, "increment": b} for name, (a, b) in angles.items()}}


def array(pixels: NDArray[Any]) -> cbor2.CBORTag:
    return cbor2.CBORTag(40, [pixels.shape, cbor2.CBORTag(70, pixels.astype("<u4").tobytes())])


@dataclass
class Series:
    """Stored as a receiver would store it."""

    client: chunkcast.Client
    name: str
    path: Path

    def store(self, images: Iterable[int] = range(3), **changes: Any) -> None:
        self.client.put(f"{self.name}/start", message("start", **START | changes))
        for index in images:
            self.client.put(f"{self.name}/{index:06}", image(index))

    def export(self, options: str = "") -> h5py.File:
        sys.argv[1:] = [self.name, str(self.path), "--overwrite", *options.split()]
        nxmx.main()
        return h5py.File(self.path)

    def refuses(self, words: str, options: str = "") -> None:
        with pytest.raises(SystemExit, match=re.escape(words)):
            self.export(options)
        assert list(self.path.parent.iterdir()) == []


@pytest.fixture
def series(
    cluster: Cluster,
    client: chunkcast.Client,
    run: str,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> Series:
    monkeypatch.setenv("CHUNKCAST_CLUSTER", str(cluster.file))
    monkeypatch.setattr(sys, "argv", ["chunkcast-nxmx"])
    return Series(client, f"{run}/1-X", tmp_path / "series.nxs")


def turn(point: Any, axis: Any, degrees: float) -> NDArray[np.float64]:
    point, axis, angle = np.array(point, float), np.array(axis, float), np.radians(degrees)
    along = axis * (axis @ point)
    return along + (point - along) * np.cos(angle) + np.cross(axis, point) * np.sin(angle)


def in_lab(file: h5py.File, name: str, point: Any, frame: int) -> NDArray[np.float64]:
    """Follows a chain of NeXus transformations."""
    while name != ".":
        link = file[name]
        values, vector = np.atleast_1d(link[()]), link.attrs["vector"]
        value = values[frame if len(values) > 1 else 0]
        is_rotation = link.attrs["transformation_type"] == "rotation"
        point = turn(point, vector, value) if is_rotation else point + value * vector
        point, name = point + link.attrs["offset"], link.attrs["depends_on"]
    return np.array(point)


def beam_pixel(file: h5py.File, frame: int = 0) -> NDArray[np.float64]:
    """Where the pixel of the announced beam centre is."""
    fast, slow = (file[f"{DETECTOR}/module/{it}_pixel_direction"] for it in ("fast", "slow"))
    point = BEAM_X * fast[()] * fast.attrs["vector"] + BEAM_Y * slow[()] * slow.attrs["vector"]
    return in_lab(file, fast.attrs["depends_on"], point, frame)


def on_sample(file: h5py.File, point: Any, frame: int) -> NDArray[np.float64]:
    return in_lab(file, file["entry/sample/depends_on"].asstr()[()], point, frame)


@pytest.mark.filterwarnings("default")
@pytest.mark.parametrize("step", [0, 1, -1])
def test_two_theta_swings_the_detector_and_not_the_sample(
    series: Series, step: float, capsys: pytest.CaptureFixture[str]
) -> None:
    series.store(**axes(omega=(0, 0), two_theta=(30, step)))
    series.refuses("--axis two_theta")
    with series.export("--axis two_theta -1 0 0") as file:
        angle = np.radians(30 + 2 * step)
        assert beam_pixel(file, 2) / DISTANCE == pytest.approx([0, np.sin(angle), np.cos(angle)])
        assert on_sample(file, (1, 2, 3), 2) == pytest.approx([1, 2, 3])
    assert ("only its first angle" in capsys.readouterr().err) == bool(step)


def test_images_beyond_the_announced_number_are_exported(series: Series) -> None:
    series.store(range(5))
    with series.export() as file:
        assert list(file["entry/data/data"][:, 0, 0]) == [0, 1, 2, 3, 4]
        assert file["entry/sample/transformations/omega"][4] == 12


def test_a_gap_beyond_the_announced_number_is_refused(series: Series) -> None:
    series.store([0, 1, 2, 4])
    series.refuses("lacks 1 frames (3); pass --missing mark")


def test_one_image_has_its_width(series: Series) -> None:
    series.store([0], number_of_images=1, **axes(omega=(10, 0.5), chi=(30, 0)))
    for options in ("", "--axis omega -1 0 0 --axis chi 0 0 1"):
        with series.export(options) as file:
            assert list(file[file["entry/sample/depends_on"].asstr()[()] + "_end"]) == [10.5]


def test_a_reverse_rotation_has_rising_angles(series: Series) -> None:
    series.store(**axes(omega=(90, -0.5)))
    with series.export() as file:
        assert list(np.diff(file["entry/sample/transformations/omega"])) == [0.5, 0.5]
        assert on_sample(file, (1, 2, 3), 2) == pytest.approx(turn((1, 2, 3), (-1, 0, 0), 89))


@pytest.mark.parametrize("announced", [1_000_000, 2**64 - 1])
def test_a_series_that_was_stopped_early_is_exported_as_taken(
    series: Series, announced: int, capsys: pytest.CaptureFixture[str]
) -> None:
    series.store(range(5), number_of_images=announced)
    series.refuses("--frames 5 if the series was stopped early")
    if announced > 10**7:
        series.refuses("can be marked", "--missing mark")
    with series.export("--frames 5") as file:
        assert list(file["entry/data/data"][:, 0, 0]) == [0, 1, 2, 3, 4]
    with series.export("--frames 2-3") as file:
        assert list(file["entry/data/data"][:, 0, 0]) == [2, 3]
        assert list(file["entry/sample/transformations/omega"]) == [11, 11.5]
    assert capsys.readouterr().out.count("left out 3 stored images") == 1


def test_every_axis_places_the_sample_once_its_direction_is_known(series: Series) -> None:
    series.store(**axes(phi=(5, -1), chi=(30, 0), omega=(20, 0)))
    series.refuses("phi turns")
    series.refuses("--axis chi", "--axis omega -1 0 0 --axis phi -1 0 0")
    with series.export("--axis omega -1 0 0 --axis chi 0 0 2 --axis phi -1 0 0") as file:
        point = turn(turn(turn((1, 2, 3), (-1, 0, 0), 3), (0, 0, 1), 30), (-1, 0, 0), 20)
        assert on_sample(file, (1, 2, 3), 2) == pytest.approx(point)


UPSIDE_DOWN = {"detector_translation": [-BEAM_X * PIXEL, -BEAM_Y * PIXEL, -DISTANCE]}
NO_DISTANCE = {"detector_translation": [BEAM_X * PIXEL, BEAM_Y * PIXEL, 0.0]}


@pytest.mark.parametrize(
    ("changes", "words", "remedy"),
    [
        (UPSIDE_DOWN, "puts the beam at (-21.5, -10.25)", "--detector-orientation 1 0 0 0 1 0"),
        (NO_DISTANCE, "--distance", "--distance 0.1"),
        ({"detector_translation": [0, 0, 0]}, "--distance", "--distance 0.1"),
        ({"incident_energy": 8000.0}, "contradicts itself", "--ignore incident_energy"),
        ({"image_size_x": 51}, "image_size_x is 51", "--ignore image_size_x"),
        ({"beam_center_x": float("nan")}, "impossible beam_center_x", "--ignore beam_center_x"),
        ({"detector_tilt": 3.0}, "--ignore detector_tilt", "--ignore detector_tilt"),
        (axes(omega=(0, 1), delta=(5, 0)), "the axis delta", "--ignore delta"),
        (axes(chi=(0, 1)), "chi turns", "--rotation-axis 0 0 1"),
        (axes(omega=(0, 1), phi=(0, 1)), "at once", "--axis omega -1 0 0 --axis phi 0 1 0"),
        ({"pixel_mask": {"threshold_1": array(np.ones((2, 2)))}}, "shape", "--ignore pixel_mask"),
        ({"channels": ["threshold_1", "threshold_2"]}, "--channel", "--channel threshold_1"),
    ],
)
def test_a_doubt_is_refused_until_the_user_settles_it(
    series: Series, changes: dict[str, Any], words: str, remedy: str
) -> None:
    series.store(**changes)
    series.refuses(words)
    with series.export(remedy) as file:
        assert beam_pixel(file) == pytest.approx([0, 0, DISTANCE])


@pytest.mark.parametrize(
    ("changes", "options", "words"),
    [
        (UPSIDE_DOWN, "--distance 0.2", "contradicts itself"),
        ({}, "--distance 0", "above 0"),
        ({}, "--rotation-axis 0 0 0", "not all 0"),
        ({}, "--detector-orientation -1 0 1 0 -1 0", "square to"),
        ({"pixel_size_x": 0.0}, "", "impossible pixel_size_x"),
        ({"incident_wavelength": -1.0}, "", "impossible incident_wavelength"),
        ({"goniometer": {"omega": {"start": 0, "increment": 1, "vector": 2}}}, "", "goniometer"),
    ],
)
def test_an_impossible_geometry_is_refused(
    series: Series, changes: dict[str, Any], options: str, words: str
) -> None:
    series.store(**changes)
    series.refuses(words, options)


def test_the_file_has_its_channels_settings_and_the_users_data(series: Series) -> None:
    both = {"threshold_1": array(np.zeros(SHAPE)), "threshold_2": array(np.ones(SHAPE))}
    energies = {"threshold_1": 6200.0, "threshold_2": 9000.0}
    series.store(
        [],
        number_of_images=1,
        channels=list(both),
        pixel_mask=both,
        threshold_energy=energies,
        user_data={"well": "A1"},
    )
    sent = message("image", image_id=0, data=both, real_time=[1, 4], user_data={"shot": 7})
    series.client.put(f"{series.name}/000000", sent)
    with series.export("--channel threshold_2") as file:
        detector = file[DETECTOR]
        assert detector["data"].attrs["channel"] == "threshold_2"
        assert detector["threshold_energy"][()] == 9000
        assert np.all(detector["data"]) and np.all(detector["pixel_mask"])
        assert list(detector["real_time"]) == [0.25]
        assert json.loads(file["entry/stream/start"][()])["user_data"] == {"well": "A1"}
        assert json.loads(file["entry/stream/image_user_data"][0]) == {"shot": 7}


def test_images_of_different_channels_are_not_mixed(series: Series) -> None:
    series.store([0, 1])
    other = {"threshold_2": cbor2.loads(image(2))["data"]["threshold_1"]}
    series.client.put(f"{series.name}/000002", message("image", image_id=2, data=other))
    series.refuses("000002 has the channels threshold_2")


def test_the_guide_has_every_field_that_is_understood() -> None:
    from chunkcast._start import FIELDS

    guide = (Path(__file__).parents[2] / "docs/reference/nxmx.md").read_text()
    assert [name for name in FIELDS if f"`{name}`" not in guide] == []


def test_an_array_takes_numpy_integers_and_a_range(client: chunkcast.Client, run: str) -> None:
    for index in (1, 2, 3):
        client.put(f"{run}/{index}", np.full(SHAPE, index, "<u2"))
    form: dict[str, Any] = {"shape": np.array(SHAPE), "dtype": "<u2"}
    assert list(open_array(client, run, **form, frames=range(1, 4))[:, 0, 0]) == [1, 2, 3]
    assert open_array(client, run, **form, frames=np.int64(2)).shape == (2, *SHAPE)


@pytest.mark.parametrize(
    "fields",
    [
        {"images_per_trigger": 3, "number_of_triggers": 1, "roi_mode": "4M"},
        {"incident_energy": 200e3, "incident_wavelength": 0.0251},
        {"detector_translation": [0.0, 0.0, -DISTANCE]},
    ],
    ids=["early firmware", "electrons", "translation with only a distance"],
)
def test_what_detectors_send_needs_no_option(series: Series, fields: dict[str, Any]) -> None:
    series.store(**fields)
    with series.export() as file:
        assert beam_pixel(file) == pytest.approx([0, 0, DISTANCE])


@pytest.mark.parametrize("distance", [0, DISTANCE])
def test_a_beam_centre_that_was_never_set_is_refused(series: Series, distance: float) -> None:
    series.store(beam_center_x=0.0, beam_center_y=0.0, detector_translation=[0, 0, -distance])
    series.refuses("pass --beam-center", f"--distance {DISTANCE}")
    series.refuses("two numbers", f"--distance {DISTANCE} --beam-center nan 1")
    with series.export(f"--distance {DISTANCE} --beam-center {BEAM_X} {BEAM_Y}") as file:
        assert beam_pixel(file) == pytest.approx([0, 0, DISTANCE])
        assert file[DETECTOR]["beam_center_x"][()] == BEAM_X
