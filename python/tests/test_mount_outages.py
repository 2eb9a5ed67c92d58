"""`chunkcast mount` while the cluster or the mount is away: an error or a wait, and never zeros."""

import os
import select
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from itertools import combinations
from pathlib import Path

import h5py
import numpy as np
import pytest
import zarr
from conftest import PATIENCE, Cluster
from mounting import await_truth, mounted, needs_fuse, serving

import chunkcast

pytestmark = needs_fuse
# Several of the mount's timeouts, and more than a lookup takes to leave its name undecided.
OUTAGE_S = 5
MASTER_READER = """
import signal, sys, h5py
signal.signal(signal.SIGUSR1, lambda *_: None)
with h5py.File(sys.argv[1]) as file:
    print(file["data"][0].max(), flush=True)
    for line in sys.stdin:
        print(file["data"][int(line)].max(), flush=True)
"""
FILE_READER = """
import sys
print("ready", flush=True)
print(open(sys.argv[1]).read(), flush=True)
"""


class Program:
    def __init__(self, process: subprocess.Popen[str]) -> None:
        self.process = process

    def tell(self, line: object) -> None:
        print(line, file=self.process.stdin, flush=True)

    def answer(self, within: float = PATIENCE) -> str | None:
        line = b""
        while not line.endswith(b"\n"):
            if not select.select([self.process.stdout], [], [], within)[0]:
                return None
            line += os.read(self.process.stdout.fileno(), 1) or b"\n"
        return line.decode().strip()


@contextmanager
def program(code: str, path: Path) -> Iterator[Program]:
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    # A shell's background jobs inherit a SIGINT that is ignored.
    heeding = "import signal; signal.signal(signal.SIGINT, signal.default_int_handler)"
    with subprocess.Popen([sys.executable, "-c", heeding + code, path], **pipes) as process:
        try:
            yield Program(process)
        finally:
            process.kill()


@contextmanager
def paused(cluster: Cluster, target: str = "all") -> Iterator[None]:
    cluster.dev("fault", "pause", target)
    try:
        yield
    finally:
        cluster.dev("heal")


def store_master(client: chunkcast.Client, run: str, sources: str | None = None) -> None:
    """Frame N has the value N + 1, and lies in the file `SOURCES/N.h5`."""
    layout = h5py.VirtualLayout((3, 4000), "u2")
    with client.staging(sources or run) as folder:
        for number in range(3):
            with h5py.File(folder / f"{number}.h5", "w") as file:
                file["data"] = np.full(4000, number + 1, "u2")
            path = f"{os.path.relpath(sources or run, run)}/{number}.h5"
            layout[number] = h5py.VirtualSource(path, "data", (4000,))
    with client.staging(run) as folder, h5py.File(folder / "master.h5", "w") as file:
        file.create_virtual_dataset("data", layout)


def test_a_masters_sources_wait_out_an_outage_and_harmless_signals(own_cluster: Cluster) -> None:
    with own_cluster.connect() as client:
        store_master(client, "run")
    with (
        mounted(own_cluster, timeout=1) as mount,
        program(MASTER_READER, mount / "run/master.h5") as reader,
    ):
        assert reader.answer() == "1"
        with paused(own_cluster):
            reader.tell(1)
            assert reader.answer(within=OUTAGE_S) is None
            for number in (signal.SIGUSR1, signal.SIGSTOP, signal.SIGCONT):
                reader.process.send_signal(number)
                assert reader.answer(within=0.5) is None
        assert reader.answer() == "2"


def test_a_stored_files_read_waits_too_since_it_may_be_of_a_sources_header(
    own_cluster: Cluster,
) -> None:
    code = "\nimport sys\nfile = open(sys.argv[1])\nprint('open', flush=True)\ninput()\n"
    with own_cluster.connect() as client:
        client.put("run/x", b"bytes")
    with mounted(own_cluster, timeout=0.5) as mount, ExitStack() as stack:
        stack.enter_context(open(mount / "run/x"))
        patient, interrupted = (
            stack.enter_context(program(code + "print(file.read())", mount / "run/x"))
            for _ in range(2)
        )
        assert [patient.answer(), interrupted.answer()] == ["open", "open"]
        with paused(own_cluster):
            interrupted.tell("")
            assert interrupted.answer(within=OUTAGE_S) is None
            interrupted.process.send_signal(signal.SIGINT)
            assert interrupted.process.wait(PATIENCE) == -signal.SIGINT
            patient.tell("")
        assert patient.answer() == "bytes"


def test_a_masters_sources_wait_for_their_archive(
    cluster: Cluster, client: chunkcast.Client, run: str, tmp_path: Path
) -> None:
    store_master(client, run, f"{run}/sources")
    (tmp_path / "tape").mkdir()
    cluster.command("archive", f"{run}/sources", tmp_path / "tape")
    cluster.command("evict", f"{run}/sources", "--yes")
    (tmp_path / "tape").rename(tmp_path / "away")
    with (
        mounted(cluster, timeout=1) as mount,
        program(MASTER_READER, mount / run / "master.h5") as reader,
    ):
        try:
            assert reader.answer(within=OUTAGE_S) is None
        finally:
            (tmp_path / "away").rename(tmp_path / "tape")
        assert reader.answer() == "1"


def test_callers_of_one_path_each_end_at_a_signal_or_get_the_file(own_cluster: Cluster) -> None:
    with own_cluster.connect() as client:
        client.put("visit/run/x", b"bytes")
    with mounted(own_cluster, timeout=1) as mount, ExitStack() as stack:
        with paused(own_cluster):
            readers = []
            for _ in range(6):
                readers.append(stack.enter_context(program(FILE_READER, mount / "visit/run/x")))
                assert readers[-1].answer() == "ready"
            assert readers[0].answer(within=OUTAGE_S) is None
            signals = signal.SIGINT, signal.SIGTERM, signal.SIGKILL
            for reader, number in zip(readers[3:], signals, strict=True):
                reader.process.send_signal(number)
                assert reader.process.wait(PATIENCE) == -number
        assert [it.answer() for it in readers[:3]] == ["bytes"] * 3


def test_a_new_mount_in_a_minority_serves_what_get_does(own_cluster: Cluster) -> None:
    with own_cluster.connect() as client:
        series = chunkcast.Series.create(client, "visit/scan", shape=(2,))
        with series.writer() as writer:
            writer.put(0, b"\7\7")
        series.end(1)
        client.put("visit/notes/x", b"bytes")
        holders = [set(it.holders) for it in client.list("visit/")]
    voters = [it["name"] for it in own_cluster.servers() if it["voter"]]
    dead = next(it for it in combinations(voters, 3) if all(one - set(it) for one in holders))
    own_cluster.dev("fault", "kill", ",".join(dead))
    with mounted(own_cluster) as mount:
        assert (mount / "visit/notes/x").read_bytes() == b"bytes"
        assert (mount / "visit/notes").is_dir()
        with h5py.File(mount / "visit/scan.h5") as file:
            assert file["entry/data/data"][:].tolist() == [[7, 7]]
        with program(FILE_READER, mount / "visit/notes/never") as reader:
            assert [reader.answer(), reader.answer(within=OUTAGE_S)] == ["ready", None]


def test_a_listing_that_an_outage_overtakes_has_no_name_that_never_was(
    own_cluster: Cluster,
) -> None:
    runs = sorted(f"{n:03}" for n in range(100))
    with own_cluster.connect() as client, client.writer() as writer:
        for name in runs:
            writer.put(f"visit/{name}/0", b"x")
    with mounted(own_cluster, "--prefix=visit", timeout=2) as mount:
        listings, ended = [], threading.Event()

        def keep_listing() -> None:
            while not ended.is_set():
                with suppress(OSError):
                    listings.append(os.listdir(mount.path))

        (lister := threading.Thread(target=keep_listing)).start()
        try:
            for _ in range(4):
                count = len(listings)
                await_truth(lambda before=count: len(listings) > before + 1)
                own_cluster.dev("fault", "pause", "all", "--for", 1.3)
        finally:
            ended.set()
            lister.join()
        assert all(it == runs for it in listings)


def test_a_stop_waits_until_a_master_is_closed(
    cluster: Cluster, client: chunkcast.Client, run: str
) -> None:
    store_master(client, run)
    with mounted(cluster) as mount, program(MASTER_READER, mount / run / "master.h5") as reader:
        assert reader.answer() == "1"
        mount.process.terminate()
        with pytest.raises(subprocess.TimeoutExpired):
            mount.process.wait(2)
        reader.tell(1)
        assert reader.answer() == "2"
        reader.process.stdin.close()
        assert mount.process.wait(PATIENCE) == 0


@pytest.mark.skipif(os.getuid() != 0, reason="only root replaces a mount in one step")
@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGKILL])
def test_zarr_gets_no_fill_value_while_the_mount_restarts(
    cluster: Cluster, client: chunkcast.Client, run: str, stop: int
) -> None:
    with client.staging(run) as folder:
        zarr.create_array(folder / "a", data=np.full(4, 7), chunks=(1,))
    with mounted(cluster) as mount:
        array, seen, ended = zarr.open_array(mount / run / "a", mode="r"), [], threading.Event()

        def keep_reading() -> None:
            while not ended.is_set():
                try:
                    seen.append(array[len(seen) % 4].item())
                except OSError:
                    seen.append("error")

        (reader := threading.Thread(target=keep_reading)).start()
        try:
            mount.process.send_signal(stop)
            mount.process.wait()
            await_truth(lambda: seen[-1:] in (["error"], [0]))
            with serving(cluster, mount.path):
                await_truth(lambda: seen[-1] == 7)
        finally:
            ended.set()
            reader.join()
        assert set(seen) == {7, "error"}
