"""From a detector's stream, through `chunkcast ingest dectris`, to NXmx and to arrays."""

import json
import os
import pickle
import re
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import cbor2
import dask.array
import h5py
import hdf5plugin  # noqa: F401 (it registers the filter)
import numpy as np
import pytest
import xarray
import zmq
from conftest import Cluster
from dectris.compression import decompress

import chunkcast
from chunkcast.array import open_array

SIMULATOR = Path(__file__).parent.parent / "examples/simulated_eiger.py"
SHAPE = (40, 50)


def message(kind, series=1, **fields):
    header = {"type": kind, "series_id": series, "series_unique_id": "X"}
    return cbor2.dumps(cbor2.CBORTag(55799, header | fields))


def image(index, value=None, **fields):
    pixels = np.full(SHAPE, index if value is None else value, "<u2")
    array = cbor2.CBORTag(40, [SHAPE, cbor2.CBORTag(69, pixels.tobytes())])
    return message("image", image_id=index, data={"threshold_1": array}, **fields)


class Receiver:
    def __init__(self, process):
        self.process = process
        self._url = self.await_log(r"http://\S+")

    def await_log(self, pattern):
        return next(found[0] for it in self.process.stderr if (found := re.search(pattern, it)))

    def verdict(self):
        return json.loads(self.process.stdout.readline())

    def metric(self, name):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        sheet = opener.open(self._url).read().decode()
        return int(re.search(rf"^chunkcast_ingest_{name} (\d+)", sheet, re.MULTILINE)[1])

    def await_metric(self, name, value):
        while self.metric(name) != value:
            time.sleep(0.05)

    def stop(self):
        self.process.send_signal(signal.SIGTERM)
        return self.process.wait()


@contextmanager
def receiving(cluster, port, run, spool, *options):
    line = [cluster.binary, "ingest", "dectris", f"tcp://127.0.0.1:{port}", "--run", run, "--json"]
    line += ["--spool", spool, "--metrics", "127.0.0.1:0", *options]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(line, env=cluster.env, **pipes) as process:
        try:
            yield Receiver(process)
        finally:
            process.kill()


@pytest.fixture
def detector():
    """A socket like a detector's, and its port."""
    with zmq.Context() as context, context.socket(zmq.PUSH) as push:
        push.linger = push.sndhwm = 0
        yield push, push.bind_to_random_port("tcp://127.0.0.1")


@pytest.fixture
def ports() -> Iterator[list[str]]:
    """The simulator's ports. They stay bound, so that the kernel gives them to no other test."""
    with ExitStack() as stack:
        held = [stack.enter_context(socket.socket()) for _ in range(3)]
        for it in held:
            it.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            it.bind(("127.0.0.1", 0))
        yield [str(it.getsockname()[1]) for it in held]


def test_the_simulators_series_becomes_valid_nxmx(cluster, client, run, ports, tmp_path):
    path = tmp_path / "series.nxs"
    with receiving(cluster, ports[0], run, tmp_path, "--series", "1") as receiver:
        subprocess.run([sys.executable, SIMULATOR, "--images", "3", "--ports", *ports], check=True)
        verdict = receiver.verdict()
        assert (verdict["complete"], verdict["images"], receiver.process.wait()) == (True, 3, 0)
        series = verdict["series"]
    subprocess.run(["chunkcast-nxmx", series, path], env=cluster.env, check=True)

    # It exits with 0 whatever it finds.
    checked = subprocess.run(["nxcheck", "-a", "NXmx", path], capture_output=True, text=True)
    assert "Total number of errors: 0" in checked.stdout + checked.stderr
    sent = cbor2.loads(client.get(f"{series}/000002"))["data"]["threshold_1"].value[1].value.value
    pixels = np.frombuffer(decompress(sent[2], sent[0], elem_size=sent[1]), "<u2")
    with h5py.File(path) as file:
        data, detector = file["entry/data/data"], file["entry/instrument/detector"]
        assert data.id.read_direct_chunk((2, 0, 0))[1] == sent[2]
        assert np.array_equal(data[2].ravel(), pixels)
        corner = detector["module/module_offset"].attrs["offset"]
        assert corner[:2] / 75e-6 == pytest.approx([2049.38, 2163.62], abs=0.01)
        assert detector["transformations/translation"][0] == pytest.approx(0.237159, abs=1e-6)
        assert list(file["entry/sample/transformations/omega"]) == pytest.approx([0, 0.1, 0.2])
    assert np.array_equal(open_array(client, series)[2].ravel(), pixels)


def test_two_receivers_share_a_series_and_keep_what_is_malformed(
    cluster, client, run, detector, tmp_path
):
    push, port = detector
    with (
        push.get_monitor_socket(zmq.EVENT_HANDSHAKE_SUCCEEDED) as handshakes,
        receiving(cluster, port, run, tmp_path) as first,
        receiving(cluster, port, run, tmp_path) as second,
    ):
        first.await_log("connected")
        second.await_log("connected")
        # The detector may learn of a receiver later than that, and would send all to the other.
        for _ in (first, second):
            handshakes.recv_multipart()
        assert push.poll(flags=zmq.POLLOUT)
        torn = image(99)[:-7]
        for it in [message("start", number_of_images=20), torn, *map(image, range(20))]:
            push.send(it)
        push.send(message("end"))
        for receiver in (first, second):
            assert receiver.verdict()["complete"]
        assert first.metric("malformed_total") + second.metric("malformed_total") == 1
        assert (first.stop(), second.stop()) == (0, 0)
    assert [client.get(record.id) for record in client.list(f"{run}/malformed/")] == [torn]
    assert list(open_array(client, f"{run}/1-X")[:, 0, 0]) == list(range(20))


def test_a_series_with_a_gap_or_a_conflict_is_not_complete(
    cluster, client, run, detector, tmp_path
):
    push, port = detector
    client.put(f"{run}/2-X/000000", image(0, value=7, series=2))
    with receiving(cluster, port, run, tmp_path) as receiver:
        # The image that is beyond the series must not make up for the one that is missing.
        sent = [message("start", number_of_images=2), image(0), image(2), message("end")]
        sent += [message("start", 2, number_of_images=1), image(0, series=2), message("end", 2)]
        for it in sent:
            push.send(it)
        receiver.await_metric("acknowledged_total", len(sent))
        assert receiver.stop() == 3
        verdicts = [receiver.verdict(), receiver.verdict()]
    found = [(it["complete"], it["images"], it["expected"], it["conflicts"]) for it in verdicts]
    assert found == [(False, 1, 2, 0), (False, 1, 1, 1)]
    [kept] = client.list(f"{run}/2-X/000000.conflict-")
    assert client.get(kept.id) == image(0, series=2)


@pytest.mark.parametrize(("extra", "is_complete"), [([2, 3], True), ([2, 4], False)])
def test_the_verdict_counts_images_beyond_the_announced_number(
    cluster: Cluster, run: str, detector: Any, tmp_path: Path, extra: list[int], is_complete: bool
) -> None:
    push, port = detector
    with receiving(cluster, port, run, tmp_path) as receiver:
        sent = [message("start", number_of_images=2), *map(image, [0, 1, *extra]), message("end")]
        for it in sent:
            push.send(it)
        receiver.await_metric("acknowledged_total", len(sent))
        assert receiver.stop() == (0 if is_complete else 3)
        verdict = receiver.verdict()
    assert (verdict["complete"], verdict["images"], verdict["extra"]) == (is_complete, 2, 2)


def test_the_start_of_a_series_that_was_stopped_early_is_read_once(
    cluster: Cluster, run: str, detector: Any, tmp_path: Path
) -> None:
    (push, port), size = detector, 4_000_000
    with receiving(cluster, port, run, tmp_path) as receiver:
        for it in [message("start", number_of_images=9, user_data=bytes(size)), message("end")]:
            push.send(it)
        # It looks at the series more than ten times before it calls it incomplete.
        assert not receiver.verdict()["complete"]
        line = ["ss", "-Htinp", "--oneline", "not", "dport", f":{port}"]
        sockets = subprocess.check_output(line, text=True)
        own = re.findall(rf"pid={receiver.process.pid},.*bytes_received:(\d+)", sockets)
    assert size < sum(map(int, own)) < 3 * size


def test_every_frame_arrives_after_an_outage_and_a_crash(own_cluster, detector, tmp_path):
    """Set CHUNKCAST_OUTAGE_S for a longer outage than CI has time for."""
    push, port = detector
    during = 20 * int(os.environ.get("CHUNKCAST_OUTAGE_S", 2))
    total, spool = 10 + during + 10, tmp_path / "spool"
    voters = [it["name"] for it in own_cluster.servers() if it["voter"]]
    with receiving(own_cluster, port, "run", spool) as receiver:
        for it in [message("start", number_of_images=total), *map(image, range(10))]:
            push.send(it)
        receiver.await_metric("acknowledged_total", 11)
        own_cluster.dev("fault", "kill", ",".join(voters[:3]))
        for index in range(10, 10 + during):
            push.send(image(index), zmq.NOBLOCK)
            time.sleep(0.05)
        receiver.await_metric("spool_messages", during)
        assert receiver.metric("acknowledged_total") == 11
        # A message counts before its file is written.
        receiver.await_metric("spooled_total", during)

    with receiving(own_cluster, port, "run", spool, "--series", "1") as receiver:
        receiver.await_log("connected")
        own_cluster.dev("up")
        for it in [*map(image, range(10 + during, total)), message("end")]:
            push.send(it)
        assert (receiver.verdict()["complete"], receiver.process.wait()) == (True, 0)
    assert list(spool.rglob("*.message")) == []
    with own_cluster.connect() as client:
        assert list(open_array(client, "run/1-X")[:, 0, 0]) == list(range(total))


def test_a_receiver_with_no_room_makes_the_detector_wait_and_drops_nothing(
    own_cluster, detector, tmp_path
):
    push, port = detector
    # More than its memory, which holds 4,096 messages, and this spool, which holds 12.
    total, options = 4200, ["--spool-gb", "0.0001", "--series", "1"]
    voters = [it["name"] for it in own_cluster.servers() if it["voter"]]
    with receiving(own_cluster, port, "run", tmp_path / "spool", *options) as receiver:
        own_cluster.dev("fault", "kill", ",".join(voters[:3]))
        for it in [message("start", number_of_images=total), *map(image, range(total))]:
            push.send(it)
        push.send(message("end"))
        receiver.await_log("the spool is full")
        assert receiver.metric("spool_bytes") <= 100_000
        own_cluster.dev("up")
        verdict = receiver.verdict()
        assert (verdict["complete"], verdict["images"], receiver.process.wait()) == (True, total, 0)


def test_a_growing_run_is_an_array_for_zarr_dask_and_xarray(client, run):
    form = {"shape": SHAPE, "dtype": "<u2"}
    with pytest.raises(chunkcast.NotFound):
        open_array(client, run, **form)
    for index in (0, 1, 3):
        client.put(f"{run}/{index:04}", np.full(SHAPE, index, "<u2"))
    frames = open_array(client, run, **form)
    with pytest.raises(chunkcast.MissingFrames, match="frame 2"):
        dask.array.from_zarr(frames).sum().compute()
    assert list(open_array(client, run, **form, missing="fill")[:, 0, 0]) == [0, 1, 65535, 3]
    with pytest.raises(ValueError, match="read-only"):
        frames[0] = 1

    for index in (2, 4):
        client.put(f"{run}/{index:04}", np.full(SHAPE, index, "<u2"))
    assert list(pickle.loads(pickle.dumps(frames))[:, 0, 0]) == [0, 1, 2, 3]
    data = xarray.open_zarr(frames.store, consolidated=False)["data"]
    assert list(data.mean(["y", "x"]).values) == [0, 1, 2, 3, 4]
