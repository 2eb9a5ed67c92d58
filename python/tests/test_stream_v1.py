"""The receiver and the export with Stream V1."""

import json
import re
import subprocess
import sys
from collections.abc import Iterable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import cbor2
import h5py
import numpy as np
import pytest
import zmq
from conftest import Cluster
from test_detector import SHAPE, SIMULATOR, detector, ports, receiving  # noqa: F401
from test_hdf5 import compress
from test_nxmx import BEAM_X, BEAM_Y, DETECTOR, DISTANCE, PIXEL, beam_pixel

import chunkcast
from chunkcast import nxmx
from chunkcast.array import open_array

Detector = tuple[zmq.Socket[bytes], int]
MASK = np.eye(*SHAPE, dtype="<u4")
SETTINGS = {
    "beam_center_x": BEAM_X,
    "beam_center_y": BEAM_Y,
    "data_collection_date": "2026-01-01T10:55:45.424234",
    "detector_distance": DISTANCE,
    "detector_orientation": [0, 1, 0, -1, 0, 0],
    "detector_translation": [BEAM_Y * PIXEL, -BEAM_X * PIXEL, -DISTANCE],
    "flatfield_correction_applied": 1,
    "frame_time": 0.01,
    "nimages": 2,
    "ntrigger": 2,
    "omega_increment": 0.5,
    "omega_start": 10.0,
    "sensor_material": "Si",
    "sensor_thickness": 450e-6,
    "trigger_mode": "exts",
    "wavelength": 1.0,
    "x_pixel_size": PIXEL,
    "x_pixels_in_detector": SHAPE[1],
    "y_pixel_size": PIXEL,
    "y_pixels_in_detector": SHAPE[0],
}


def part(htype: str, **fields: Any) -> bytes:
    return json.dumps({"htype": f"{htype}-1.0", **fields}).encode()


def header(detail: str = "basic") -> list[bytes]:
    parts = [part("dheader", series=1, header_detail=detail)]
    if detail != "none":
        parts.append(json.dumps(SETTINGS).encode())
    if detail == "all":
        parts += [part("dflatfield", shape=SHAPE[::-1], type="float32"), bytes(MASK.nbytes)]
        parts += [part("dpixelmask", shape=SHAPE[::-1], type="uint32"), MASK.tobytes()]
        parts += [part("dcountrate_table", shape=[2, 10], type="float32"), bytes(80)]
    return [*parts, b"well A1"]


def lz4(byte: int, size: int) -> bytes:
    """A bare block: one literal, a match that repeats it, and the literals that must end it."""
    more, rest = divmod(size - 1 - 12 - 19, 255)
    return bytes([0x1F, byte, 1, 0, *[255] * more, rest, 0xC0, *[byte] * 12])


def image(index: int, encoding: str = "<") -> list[bytes]:
    pixels = np.full(SHAPE, 0x101 * index, "<u2")
    data = {
        "<": pixels.tobytes(),
        "bs16-lz4<": compress(pixels),
        "lz4<": lz4(index, pixels.nbytes),
    }[encoding]
    return [
        part("dimage", series=1, frame=index, hash=""),
        part("dimage_d", shape=SHAPE[::-1], type="uint16", encoding=encoding, size=len(data)),
        data,
        part("dconfig", start_time=index * 10**7, stop_time=0, real_time=5 * 10**6),
        b"shot %d" % index,
    ]


END = [part("dseries_end", series=1)]
PIXELS = [0, 0x101, 0x202, 0x303]


def names_in(client: chunkcast.Client, series: str) -> list[str]:
    return [it.id.removeprefix(f"{series}/") for it in client.list(f"{series}/")]


def parts_of(client: chunkcast.Client, prefix: str) -> dict[str, set[str]]:
    """The names of the messages in each series that begins so."""
    parts: dict[str, set[str]] = {}
    for series, _, name in (it.id.rpartition("/") for it in client.list(prefix)):
        parts.setdefault(series, set()).add(name)
    return parts


def join(cluster: Cluster, parts: Iterable[str], into: str) -> subprocess.CompletedProcess[str]:
    line = [cluster.binary, "ingest", "join", *parts, "--into", into, "--json"]
    return subprocess.run(line, env=cluster.env, capture_output=True, text=True)


def join_whole(cluster: Cluster, parts: Iterable[str], into: str) -> str:
    done = join(cluster, parts, into)
    assert done.returncode == 0 and json.loads(done.stdout)["complete"], done
    return into


@pytest.mark.parametrize(
    ("detail", "encoding"), [("basic", "<"), ("basic", "lz4<"), ("all", "bs16-lz4<")]
)
def test_a_series_is_stored_by_frame_number_and_exported(
    cluster: Cluster,
    client: chunkcast.Client,
    run: str,
    detector: Detector,  # noqa: F811
    tmp_path: Path,
    detail: str,
    encoding: str,
) -> None:
    push, port = detector
    sent = [header(detail), *(image(index, encoding) for index in range(4)), END]
    with receiving(cluster, port, run, tmp_path, "--series", "1") as receiver:
        for parts in sent:
            push.send_multipart(parts)
        assert receiver.process.wait(60) == 0
        verdict = receiver.verdict()
    assert (verdict["complete"], verdict["images"]) == (True, 4)
    assert (series := verdict["series"]).startswith(f"{run}/1-v1-")
    names = ["start", "000000", "000001", "000002", "000003", "end"]
    assert [cbor2.loads(client.get(f"{series}/{name}")) for name in names] == sent
    assert list(open_array(client, series)[:, -1, -1]) == PIXELS

    nxmx.export(client, series, tmp_path / "series.nxs")
    with h5py.File(tmp_path / "series.nxs") as file:
        assert list(file["entry/data/data"][:, -1, -1]) == PIXELS
        assert beam_pixel(file) == pytest.approx([0, 0, DISTANCE])
        assert list(file["entry/sample/transformations/omega"]) == [10, 10.5, 11, 11.5]
        assert list(file[DETECTOR]["start_time"]) == [0, 0.01, 0.02, 0.03]
        assert json.loads(file["entry/stream/start"][()])["user_data"] == "well A1"
        assert json.loads(file["entry/stream/image_user_data"][3]) == "shot 3"
        if detail == "all":
            assert np.array_equal(file[DETECTOR]["pixel_mask"], MASK)


@pytest.mark.parametrize("headers", [[], [header("none")]], ids=["joined late", "no detail"])
def test_without_settings_the_images_are_kept_but_not_called_complete(
    cluster: Cluster,
    client: chunkcast.Client,
    run: str,
    detector: Detector,  # noqa: F811
    tmp_path: Path,
    headers: list[list[bytes]],
) -> None:
    push, port = detector
    with receiving(cluster, port, run, tmp_path) as receiver:
        for parts in [*headers, image(2), image(3), END]:
            push.send_multipart(parts)
        receiver.await_metric("received_total", len(headers) + 3)
        assert receiver.stop() == 3
        verdict = receiver.verdict()
        assert ("`header_detail`" in receiver.process.stderr.read()) == bool(headers)
    assert (verdict["complete"], verdict["images"], verdict["expected"]) == (False, 2, None)
    series = verdict["series"]
    assert list(open_array(client, series, frames=range(2, 4))[:, 0, 0]) == PIXELS[2:]
    with pytest.raises(chunkcast.Error, match="header_detail" if headers else "no .*/start"):
        nxmx.export(client, series, tmp_path / "series.nxs")


def test_a_series_outlasts_an_outage_and_a_crash(
    own_cluster: Cluster,
    detector: Detector,  # noqa: F811
    tmp_path: Path,
) -> None:
    push, port = detector
    voters = [it["name"] for it in own_cluster.servers() if it["voter"]]
    own_cluster.dev("fault", "kill", ",".join(voters[:3]))
    with receiving(own_cluster, port, "run", tmp_path / "spool") as receiver:
        for parts in [header("all"), image(0), image(1)]:
            push.send_multipart(parts)
        receiver.await_metric("spooled_total", 3)
    with receiving(own_cluster, port, "run", tmp_path / "spool", "--series", "1") as receiver:
        receiver.await_log("connected")
        for parts in [image(2), image(3), END]:
            push.send_multipart(parts)
        receiver.await_metric("received_total", 3)
        own_cluster.dev("up")
        verdicts = [json.loads(line) for line in receiver.process.stdout]
        assert receiver.process.wait() == 3
    assert [(it["complete"], it["images"]) for it in verdicts] == [(False, 2)] * 2
    for _ in range(2):
        whole = join_whole(own_cluster, [it["series"] for it in verdicts], "run/joined")
    with own_cluster.connect() as client:
        assert nxmx.export(client, whole, tmp_path / "whole.nxs").frames == 4
        assert list(open_array(client, whole)[:, 0, 0]) == PIXELS


def test_a_series_goes_on_after_its_receiver_was_stopped(
    cluster: Cluster,
    client: chunkcast.Client,
    run: str,
    detector: Detector,  # noqa: F811
    tmp_path: Path,
) -> None:
    push, port = detector
    with receiving(cluster, port, run, tmp_path) as receiver:
        for parts in [header(), image(0)]:
            push.send_multipart(parts)
        receiver.await_metric("acknowledged_total", 2)
        assert receiver.stop() == 3
        series = receiver.verdict()["series"]
    with receiving(cluster, port, run, tmp_path, "--series", "1") as receiver:
        receiver.await_log("connected")
        for parts in [image(1), image(2), image(3), END]:
            push.send_multipart(parts)
        verdict = receiver.verdict()
        assert (verdict["series"], verdict["complete"], receiver.process.wait()) == (
            series,
            True,
            0,
        )
    assert names_in(client, series) == [*(f"{it:06}" for it in range(4)), "end", "start"]
    assert nxmx.export(client, series, tmp_path / "whole.nxs").frames == 4


def test_a_join_stores_nothing_of_parts_that_cannot_be_one_series(
    cluster: Cluster, client: chunkcast.Client, run: str
) -> None:
    for id in ["1-v1-a/000000", "1-v1-b/000000", "1-v1-c/000001", "2-v1-d/000001", "1-X/000001"]:
        client.put(f"{run}/{id}", id.encode())
    first = f"{run}/1-v1-a"
    for other, status in [("1-v1-b", 7), ("2-v1-d", 7), ("1-X", 2), ("1-v1-none", 2)]:
        assert join(cluster, [first, f"{run}/{other}"], f"{run}/joined").returncode == status
    assert not names_in(client, f"{run}/joined")
    assert join(cluster, [first, f"{run}/1-v1-c"], f"{run}/1-v1-b").returncode == 7
    assert names_in(client, f"{run}/1-v1-b") == ["000000"]
    assert join(cluster, [first, f"{run}/1-v1-c"], f"{run}/joined").returncode == 3


def test_a_join_takes_no_file_in_a_folder_for_an_image(
    cluster: Cluster, client: chunkcast.Client, run: str
) -> None:
    stored = {"a/start": header(), "b/preview/000003": [b"a thumbnail"]}
    for name, parts in (stored | {f"b/{it:06}": image(it) for it in range(3)}).items():
        client.put(f"{run}/1-v1-{name}", cbor2.dumps(parts))
    assert join(cluster, [f"{run}/1-v1-a", f"{run}/1-v1-b"], f"{run}/joined").returncode == 3
    assert "000003" not in names_in(client, f"{run}/joined")


def test_a_series_that_an_earlier_release_has_resumed_is_exported_only_on_request(
    client: chunkcast.Client, run: str, tmp_path: Path
) -> None:
    series = f"{run}/1-v1-6789abcd01234567"
    stored = {"start": header(), "end": END} | {f"{it:06}": image(it) for it in range(4)}
    for name, parts in stored.items():
        client.put(f"{series}/{name}", cbor2.dumps(parts))
    client.put(f"{series}/resumed", b"The detector may have restarted")
    with pytest.raises(chunkcast.Conflict, match="--ignore resumed"):
        nxmx.export(client, series, tmp_path / "series.nxs")
    assert nxmx.export(client, series, tmp_path / "series.nxs", ignore="resumed").frames == 4


def test_a_detector_that_counts_from_1_again_spoils_no_series(
    cluster: Cluster,
    client: chunkcast.Client,
    run: str,
    detector: Detector,  # noqa: F811
    tmp_path: Path,
) -> None:
    push, port = detector
    with receiving(cluster, port, run, tmp_path, "--series", "2") as receiver:
        for encoding in ("<", "lz4<"):
            for parts in [header(), *(image(index, encoding) for index in range(4)), END, END]:
                push.send_multipart(parts)
        assert receiver.process.wait(60) == 0
        both = {receiver.verdict()["series"], receiver.verdict()["series"]}
    assert [list(open_array(client, series)[:, 0, 0]) for series in both] == [PIXELS, PIXELS]


def test_two_receivers_share_a_series(
    cluster: Cluster,
    run: str,
    detector: Detector,  # noqa: F811
    tmp_path: Path,
) -> None:
    push, port = detector
    with (
        push.get_monitor_socket(zmq.EVENT_HANDSHAKE_SUCCEEDED) as handshakes,
        receiving(cluster, port, run, tmp_path, "--shared") as first,
        receiving(cluster, port, run, tmp_path, "--shared") as second,
    ):
        for _ in (first, second):
            handshakes.recv_multipart()
        assert push.poll(flags=zmq.POLLOUT)
        for parts in [header(), *map(image, range(4)), END]:
            push.send_multipart(parts)
        for verdict in (first.verdict(), second.verdict()):
            assert (verdict["series"], verdict["complete"]) == (f"{run}/1-v1", True)


def test_receivers_that_share_a_detector_need_no_new_run_after_its_restart(
    cluster: Cluster,
    client: chunkcast.Client,
    run: str,
    ports: list[str],  # noqa: F811
    tmp_path: Path,
) -> None:
    with (
        receiving(cluster, ports[0], run, tmp_path, "--shared") as first,
        receiving(cluster, ports[0], run, tmp_path, "--shared") as second,
    ):
        for name, encoding in [("1-v1", "<"), ("1-v1-2", "lz4<")]:
            with zmq.Context() as context, context.socket(zmq.PUSH) as push:
                with push.get_monitor_socket(zmq.EVENT_HANDSHAKE_SUCCEEDED) as handshakes:
                    push.bind(f"tcp://127.0.0.1:{ports[0]}")
                    for _ in (first, second):
                        handshakes.recv_multipart()
                assert push.poll(flags=zmq.POLLOUT)
                for parts in [header(), *(image(it, encoding) for it in range(4)), END]:
                    push.send_multipart(parts)
                for verdict in (first.verdict(), second.verdict()):
                    assert (verdict["series"], verdict["complete"]) == (f"{run}/{name}", True)
            assert len(names_in(client, f"{run}/{name}")) == 6


def test_the_simulators_series_is_complete(
    cluster: Cluster,
    client: chunkcast.Client,
    run: str,
    tmp_path: Path,
    ports: list[str],  # noqa: F811
) -> None:
    with receiving(cluster, ports[2], run, tmp_path, "--series", "1") as receiver:
        options = ["--images", "3", "--format", "legacy", "--ports", *ports]
        subprocess.run([sys.executable, SIMULATOR, *options], check=True)
        assert receiver.process.wait(60) == 0
        verdict = receiver.verdict()
    assert (verdict["complete"], verdict["images"]) == (True, 3)
    assert open_array(client, verdict["series"])[2].shape == (4362, 4148)


def test_a_stream_of_another_kind_is_kept_with_its_parts_together_and_is_an_error(
    cluster: Cluster,
    client: chunkcast.Client,
    run: str,
    detector: Detector,  # noqa: F811
    tmp_path: Path,
) -> None:
    (push, port), sent = detector, [b'{"frameIndex": 7}', b"pixels"]
    with receiving(cluster, port, run, tmp_path) as receiver:
        push.send_multipart(sent)
        receiver.await_log("malformed")
        assert receiver.stop() == 2
        assert re.search("nothing from .* was Stream V1 or V2", receiver.process.stderr.read())
    assert [cbor2.loads(client.get(it.id)) for it in client.list(f"{run}/malformed/")] == [sent]


@pytest.mark.parametrize("taken", [2, 4], ids=["in mid-series", "before the end"])
def test_a_series_outlasts_a_receiver_that_got_none_of_it(
    cluster: Cluster,
    client: chunkcast.Client,
    run: str,
    detector: Detector,  # noqa: F811
    tmp_path: Path,
    taken: int,
) -> None:
    push, port = detector
    sent = [header(), *map(image, range(4)), END]
    statuses, verdicts = [], []
    for share in (sent[: 1 + taken], [], sent[1 + taken :]):
        with receiving(cluster, port, run, tmp_path) as receiver:
            receiver.await_log("connected")
            for parts in share:
                push.send_multipart(parts)
            receiver.await_metric("acknowledged_total", len(share))
            statuses.append(receiver.stop())
            verdicts.append([json.loads(line)["complete"] for line in receiver.process.stdout])
    # No receiver repeats the verdict of an earlier one.
    assert verdicts == ([[True], [], []] if taken == 4 else [[False], [], [True]])
    assert statuses == ([0, 0, 0] if taken == 4 else [3, 0, 0])
    stored = parts_of(client, f"{run}/1-v1-")
    [(series, names)] = stored.items()
    assert len(names) == 6
    assert list(open_array(client, series)[:, 0, 0]) == PIXELS


@pytest.mark.parametrize("is_restarted", [False, True])
def test_images_never_join_a_series_that_has_ended(
    cluster: Cluster,
    client: chunkcast.Client,
    run: str,
    detector: Detector,  # noqa: F811
    tmp_path: Path,
    is_restarted: bool,
) -> None:
    """The detector is armed and disarmed, counts from 1 again, and that header is lost."""
    push, port = detector
    with ExitStack() as stack:
        receiver = stack.enter_context(receiving(cluster, port, run, tmp_path))
        for parts in [header(), END]:
            push.send_multipart(parts)
        receiver.await_metric("acknowledged_total", 2)
        if is_restarted:
            stack.close()
            receiver = stack.enter_context(receiving(cluster, port, run, tmp_path))
            assert receiver.verdict()["images"] == 0
        for parts in [*map(image, range(4)), END]:
            push.send_multipart(parts)
        receiver.await_metric("received_total", 5 if is_restarted else 7)
        assert receiver.stop() == 3
    [start] = [it.id for it in client.list(f"{run}/1-v1-") if it.id.endswith("/start")]
    assert len(list(client.list(start.removesuffix("start")))) == 2


def test_the_parts_of_a_series_can_be_joined_through_a_folder(
    cluster: Cluster,
    client: chunkcast.Client,
    run: str,
    detector: Detector,  # noqa: F811
    tmp_path: Path,
) -> None:
    push, port = detector
    sent, folder = [header("all"), *map(image, range(4)), END], tmp_path / "joined"
    for spool, share in enumerate((sent[:3], sent[3:])):
        # Only a lone receiver hands its series on.
        with receiving(cluster, port, run, tmp_path / str(spool), "--shared") as receiver:
            receiver.await_log("connected")
            for parts in share:
                push.send_multipart(parts)
            receiver.await_metric("acknowledged_total", 3)
            assert receiver.stop() == 3
            cluster.command("get", "-r", receiver.verdict()["series"], "-o", folder)
    cluster.command("put", f"{run}/joined", folder)
    nxmx.export(client, f"{run}/joined", tmp_path / "series.nxs")
    with h5py.File(tmp_path / "series.nxs") as file:
        assert list(file["entry/data/data"][:, -1, -1]) == PIXELS
