"""Compares every other interface with one Rust client. `scripts/interfaces` builds and runs it.

The relay is slower than any client. To load them fully, run as root with --fabric multicast, and
add --discard to take the disks out of the way of writers. Readers always read bytes that are kept.
Each figure is MB/s, and the client's own CPU s/GB. The client verifies each frame that it reads, so
this checks only that it is the right one.
"""

import argparse
import multiprocessing
import os
import resource
import selectors
import shutil
import socket
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import boto3
import botocore.config
import cbor2
import numpy as np

import chunkcast

RELEASE = Path(__file__).resolve().parents[2] / "target/release"
# Every writer cycles through frames of this many bytes in all, so that no cache holds them.
RING_BYTES = 256_000_000
RUN_TIMEOUT_S = 120
# Of a run that is read. It takes four times as much of --dir.
MAX_KEPT_BYTES = 2_000_000_000
BATCH_BYTES = 256_000_000
PROCESSES = 8
MAX_HEAD_BYTES = 4096
FORK = multiprocessing.get_context("fork")


@dataclass(frozen=True)
class Load:
    binary: str
    cluster: Path
    frames: int
    size: int
    in_flight: int

    @property
    def distinct(self) -> int:
        return min(self.frames, RING_BYTES // self.size)

    def ring(self) -> list[np.ndarray]:
        first = np.arange(self.size).astype(np.uint8)
        return [first + np.uint8(number % 256) for number in range(self.distinct)]

    def ids(self) -> list[str]:
        return [f"run/{index:08}" for index in range(self.frames)]

    def batches(self) -> list[list[str]]:
        ids, count = self.ids(), BATCH_BYTES // self.size
        return [ids[start : start + count] for start in range(0, self.frames, count)]

    def check(self, last_bytes: Iterable[int]) -> None:
        expected = [(index % self.distinct + self.size - 1) % 256 for index in range(self.frames)]
        if list(last_bytes) != expected:
            sys.exit("the frames that were read are not those that were written")

    def command(self, *words: str | Path) -> list[str | Path]:
        return [self.binary, "--cluster", self.cluster, *words]


# The seconds that a load took, and the writer's CPU seconds.
Timing = tuple[float, float]


def children_cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def time_example(load: Load, name: str, verb: str) -> Timing:
    numbers = map(str, [load.frames, load.size, load.in_flight, load.distinct])
    seconds = subprocess.check_output([RELEASE / "examples" / name, verb, load.cluster, *numbers])
    return float(seconds), children_cpu_s()


def time_python(load: Load, as_bytes: bool) -> Timing:
    ring = [array.tobytes() if as_bytes else array for array in load.ring()]
    with chunkcast.Client(load.cluster, timeout=60) as client:
        client.put("warm-up", ring[0])
        began, cpu_before = time.perf_counter(), time.process_time()
        with client.writer(buffer_bytes=load.in_flight * load.size) as writer:
            for index in range(load.frames):
                writer.put(f"run/{index:08}", ring[index % len(ring)])
        return time.perf_counter() - began, time.process_time() - cpu_before


def time_put(load: Load) -> Timing:
    """The whole command. Most of the folder's files are hard links, to spare memory."""
    folder, ring = load.cluster.parent / "frames", load.ring()
    folder.mkdir()
    for index in range(load.frames):
        if index < len(ring):
            ring[index].tofile(folder / f"{index:08}")
        else:
            os.link(folder / f"{index % len(ring):08}", folder / f"{index:08}")
    began = time.perf_counter()
    subprocess.run(load.command("put", "run", folder), check=True, stdout=subprocess.DEVNULL)
    return time.perf_counter() - began, children_cpu_s()


@contextmanager
def serving(line: list[str | Path]) -> Iterator[str]:
    """Runs a command that serves HTTP, and gives the URL that it prints."""
    with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as it:
        try:
            yield next(line.split()[-1] for line in it.stdout or [] if "http://" in line)
        finally:
            it.terminate()
            it.communicate()


def accept_as_detector(listener: socket.socket) -> socket.socket:
    """Greets a receiver as a PUSH socket does, by ZMTP 3.0."""
    connection, _ = listener.accept()
    connection.sendall(b"\xff" + bytes(8) + b"\x7f\x03\x00" + b"NULL".ljust(52, b"\0"))
    connection.recv(64, socket.MSG_WAITALL)
    connection.sendall(b"\x04\x1a\x05READY\x0bSocket-Type\0\0\0\x04PUSH")
    connection.recv(256)
    return connection


def time_ingest(load: Load, *more: str, congestion: bytes = b"reno") -> Timing:
    """From the first image, sent as fast as it is taken, until all are acknowledged.

    ZeroMQ's own sender is no faster than the receiver, so this one sends pixels without a copy.
    BBR, which some hosts use by default, holds any connection over loopback to about 2 GB/s.
    """

    def opening(kind: str, size: int, **fields: object) -> bytes:
        """A framed message, all but the `size` bytes of its data."""
        head = {"type": kind, "series_id": 1, "series_unique_id": "X", **fields, "data": b""}
        encoded = cbor2.dumps(head)[:-1] + b"\x5a" + size.to_bytes(4, "big")
        return b"\x02" + (len(encoded) + size).to_bytes(8, "big") + encoded

    folder = load.cluster.parent
    with socket.create_server(("127.0.0.1", 0)) as listener, open(folder / "ring", "w+b") as ring:
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion)
        for frame in load.ring():
            frame.tofile(ring)
        address = f"tcp://127.0.0.1:{listener.getsockname()[1]}"
        line = load.command("ingest", "dectris", address, "--run", "run", *more)
        line += ["--spool", folder / "spool", "--metrics", "127.0.0.1:0"]
        with serving(line) as url, accept_as_detector(listener) as push:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

            def await_acknowledged(count: int) -> None:
                while f"acknowledged_total {count}\n".encode() not in opener.open(url).read():
                    time.sleep(0.01)

            push.sendall(opening("start", 0, number_of_images=load.frames))
            await_acknowledged(1)
            began = time.perf_counter()
            for index in range(load.frames):
                push.sendall(opening("image", load.size, image_id=index), socket.MSG_MORE)
                push.sendfile(ring, index % load.distinct * load.size, load.size)
            await_acknowledged(1 + load.frames)
            seconds = time.perf_counter() - began
    return seconds, children_cpu_s()


def s3_requests(load: Load, url: str, method: str, first: int) -> tuple[float, float, list[int]]:
    """One process's share. They are signed beforehand and sent on bare sockets, since boto3 and
    http.client each take more CPU time than the gateway."""
    signer = boto3.client(
        "s3",
        endpoint_url=url,
        aws_access_key_id="bench",
        aws_secret_access_key="secret",
        region_name="us-east-1",
        config=botocore.config.Config(signature_version="s3v4"),
    )
    indices, lanes = range(first, load.frames, PROCESSES), load.in_flight // PROCESSES
    sign = partial(signer.generate_presigned_url, f"{method.lower()}_object")
    paths = {index: sign({"Bucket": "run", "Key": f"{index:08}"})[len(url) :] for index in indices}
    last_bytes = [0] * load.frames
    host, body_size = url[len("http://") :], load.size * (method == "PUT")
    headers = f"HTTP/1.1\r\nHost: {host}\r\nContent-Length: {body_size}\r\n\r\n"

    def converse(connection: socket.socket, share: range) -> Iterator[int]:
        """Yields the event that it waits for."""
        room = bytearray(MAX_HEAD_BYTES + load.size)
        for index in share:
            head = f"{method} {paths[index]} {headers}".encode()
            body = s3_ring[index % len(s3_ring)].data[:body_size]
            sent = connection.sendmsg([head, body]) - len(head)
            while sent < body_size:
                yield selectors.EVENT_WRITE
                sent += connection.send(body[sent:])
            length, end = 0, -1
            while end < 0 or length < end + 4 + load.size - body_size:
                yield selectors.EVENT_READ
                length += (more := connection.recv_into(memoryview(room)[length:]))
                end = room.find(b"\r\n\r\n", 0, length)
                if not more or (end >= 0 and not room.startswith(b"HTTP/1.1 200")):
                    raise RuntimeError(room[: min(length, MAX_HEAD_BYTES)])
            last_bytes[index] = room[length - 1]

    all_are_ready.wait(RUN_TIMEOUT_S)
    began, waiting = time.monotonic(), selectors.DefaultSelector()
    for number in range(lanes):
        connection = socket.create_connection(("127.0.0.1", int(host.partition(":")[2])))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.setblocking(False)
        steps = converse(connection, indices[number::lanes])
        waiting.register(connection, selectors.EVENT_WRITE, steps)
    while waiting.get_map():
        for key, _ in waiting.select():
            if (event := next(key.data, None)) is None:
                waiting.unregister(key.fileobj)
            elif event != key.events:
                waiting.modify(key.fileobj, event, key.data)
    return began, time.monotonic(), last_bytes


# Forked processes inherit these.
s3_ring: list[np.ndarray] = []
all_are_ready = FORK.Barrier(PROCESSES)


def in_processes(work: Callable[[int], tuple[float, float, list]]) -> tuple[float, list[list]]:
    with ProcessPoolExecutor(PROCESSES, FORK) as pool:
        began, ended, results = zip(*pool.map(work, range(PROCESSES)), strict=True)
    return max(ended) - min(began), list(results)


def time_s3(load: Load, method: str) -> Timing:
    """The CPU time is the gateway's."""
    s3_ring[:], keys = load.ring(), load.cluster.parent / "access-keys"
    keys.write_text("bench secret\n")
    with serving(load.command("s3", "--listen", "127.0.0.1:0", "--access-keys", keys)) as url:
        seconds, last_bytes = in_processes(partial(s3_requests, load, url, method))
        clients_cpu_s = children_cpu_s()
    if method == "GET":
        load.check(np.sum(last_bytes, axis=0))
    return seconds, children_cpu_s() - clients_cpu_s


def time_get(load: Load) -> Timing:
    folder, began = load.cluster.parent / "copy", time.perf_counter()
    subprocess.run(load.command("get", "-r", "run", "-o", folder), check=True, capture_output=True)
    seconds = time.perf_counter() - began
    files = sorted(folder.iterdir())
    load.check(np.fromfile(file, np.uint8, offset=load.size - 1).item() for file in files)
    shutil.rmtree(folder)
    return seconds, children_cpu_s()


def time_python_read(load: Load, how: str) -> Timing:
    """Opening an array, which lists the run, is timed too."""
    import dask.array
    import xarray

    from chunkcast.array import open_array
    from chunkcast.fsspec import ChunkcastFileSystem

    client = chunkcast.Client(load.cluster, timeout=60)
    client.get(load.ids()[0])
    xarray.backends.list_engines()
    room = np.ones((len(load.batches()[0]), load.size), np.uint8)
    as_array = partial(open_array, client, "run", shape=[load.size], dtype="u1")

    def into_room(ids: list[str]) -> list[int]:
        client.get_many_into(ids, room[: len(ids)])
        return room[: len(ids), -1].tolist()

    def last_of_all(frames: dask.array.Array) -> np.ndarray:
        """Not a slice, for which dask would spare Zarr the rest."""
        return frames.map_blocks(lambda it: it[:, -1].copy(), drop_axis=1, dtype="u1").compute()

    cat = partial(ChunkcastFileSystem(client=client).cat_ranges, starts=None, ends=None)
    read = {
        "get_many": lambda: [it[-1] for ids in load.batches() for it in client.get_many(ids)],
        "into": lambda: [it for ids in load.batches() for it in into_room(ids)],
        "fsspec": lambda: [it[-1] for ids in load.batches() for it in cat(ids)],
        "dask": lambda: last_of_all(dask.array.from_zarr(as_array())),
        "xarray": lambda: last_of_all(
            xarray.open_zarr(as_array().store, consolidated=False)["data"].data
        ),
    }[how]
    began, cpu_before = time.perf_counter(), time.process_time()
    last_bytes = read()
    timing = time.perf_counter() - began, time.process_time() - cpu_before
    load.check(last_bytes)
    return timing


def work_in_group(load: Load, run: str, group: str, _: int) -> tuple[float, float, list]:
    client, done = chunkcast.Client(load.cluster, timeout=60), []
    client.status()
    all_are_ready.wait(RUN_TIMEOUT_S)
    began = time.monotonic()
    with client.follow(run, group=group) as worker:
        for batch in worker.batches():
            chunks = iter(client.get_many(it.id for it in batch if it.id))
            for it in batch:
                number, frame = (
                    (int(it.id[4:]), next(chunks)) if it.id else (it.number, *it.modules)
                )
                done.append((number, frame[-1]))
                it.ack()
    return began, time.monotonic(), done


def time_group(load: Load, run: str) -> Timing:
    """Eight processes of Python, from joining to leaving. Each frame must come exactly once."""
    if run == "run":
        subprocess.run(load.command("seal", run), check=True, capture_output=True)
    else:
        series, ring = (
            chunkcast.Series.create(chunkcast.Client(load.cluster), run, shape=[load.size]),
            load.ring(),
        )
        with series.writer(timeout=60) as writer:
            for first in range(0, load.frames, len(ring)):
                writer.put_block(first, np.array(ring[: load.frames - first]))
        series.end(load.frames)
    seconds, shares = in_processes(partial(work_in_group, load, run, f"g{os.getpid()}"))
    load.check(last for _, last in sorted(sum(shares, [])))
    return seconds, children_cpu_s()


WRITERS: dict[str, Callable[[Load], Timing]] = {
    "rust": partial(time_example, name="rust_client", verb="write"),
    "c++": partial(time_example, name="cpp_client", verb="write"),
    "bytes": partial(time_python, as_bytes=True),
    "numpy": partial(time_python, as_bytes=False),
    "put": time_put,
    "ingest": time_ingest,
    "from-bbr": partial(time_ingest, congestion=b"bbr"),
    "no-spool": lambda load: time_ingest(load, "--spool-gb", "0"),
    "s3": partial(time_s3, method="PUT"),
}
READERS: dict[str, Callable[[Load], Timing]] = {
    "rust": partial(time_example, name="rust_client", verb="read"),
    "c++": partial(time_example, name="cpp_client", verb="read"),
    **{
        how: partial(time_python_read, how=how)
        for how in ["get_many", "into", "fsspec", "dask", "xarray"]
    },
    "get": time_get,
    "s3": partial(time_s3, method="GET"),
    "group": partial(time_group, run="run"),
}
VERBS = {"write": WRITERS, "read": READERS, "share": {"series": partial(time_group, run="series")}}
KINDS = list({kind: None for kinds in VERBS.values() for kind in kinds})


def measure(verb: str, kind: str, load: Load) -> None:
    timing = VERBS[verb][kind](load)
    if verb == "write":
        with chunkcast.Client(load.cluster) as client:
            stored = sum((record.size or 0) >= load.size for record in client.list("run/"))
        if stored != load.frames:
            sys.exit(f"{kind} stored {stored} of {load.frames} frames")
    print(*timing)


@contextmanager
def fresh_cluster(
    options: argparse.Namespace, discard: bool, shape: tuple[int, int, int]
) -> Iterator[Callable[[str, str], Timing]]:
    """Gives what runs `measure` in a new process, inside the cluster's network."""
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:

        def measure_inside(verb: str, kind: str) -> Timing:
            inside = [options.binary, "dev", "exec", folder, "--", sys.executable, __file__]
            inside += ["--binary", options.binary, "--measure", verb, kind]
            inside += [f"{folder}/cluster.toml", *map(str, shape)]
            seconds, cpu_s = subprocess.check_output(inside, timeout=RUN_TIMEOUT_S).split()
            return float(seconds), float(cpu_s)

        up = [options.binary, "dev", "up", folder, "--fabric", options.fabric]
        up += ["--servers", str(options.servers), *["--discard"] * discard]
        subprocess.run(up, check=True, capture_output=True)
        try:
            yield measure_inside
        finally:
            subprocess.run([options.binary, "dev", "down", folder], check=True, capture_output=True)


def compare(options: argparse.Namespace, verb: str, frames: int, size: int, in_flight: int) -> None:
    if not frames or verb not in options.verbs or not VERBS[verb].keys() & options.kinds:
        return
    timings = {kind: list[Timing]() for kind in VERBS[verb] if kind in ["rust", *options.kinds]}
    turns = [kind for turn in range(options.rounds) for kind in np.roll(list(timings), turn)]
    discards = options.discard and verb == "write"
    if verb == "write":
        for kind in turns:
            with fresh_cluster(options, discards, (frames, size, in_flight)) as measure_inside:
                timings[kind].append(measure_inside(verb, kind))
    else:
        frames = min(frames, MAX_KEPT_BYTES // size)
        with fresh_cluster(options, discards, (frames, size, in_flight)) as measure_inside:
            if verb == "read":
                # The first read opens the servers' lanes and buffers.
                measure_inside("write", "rust")
                measure_inside("read", "rust")
            for kind in turns:
                timings[kind].append(measure_inside(verb, kind))
    mark, gb = "NOT DURABLE (--discard): " * discards, frames * size / 1e9
    print(f"{mark}{verb} {frames} frames of {size} bytes")
    usual_s = {kind: statistics.median(run[0] for run in runs) for kind, runs in timings.items()}
    for kind, runs in timings.items():
        figures = "".join(f"{1000 * gb / took:6.0f} ({cpu_s / gb:.2f})" for took, cpu_s in runs)
        share = f", {usual_s['rust'] / usual_s[kind]:.0%} of Rust" if "rust" in usual_s else ""
        print(f"{kind:8}{figures}; {frames / usual_s[kind]:.0f}/s{share}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--verbs", nargs="+", choices=VERBS, default=list(VERBS))
    usual = [kind for kind in KINDS if kind not in ("from-bbr", "no-spool")]
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=usual)
    parser.add_argument("--dir", default="/dev/shm", help="needs 18 MB for each large frame kept")
    parser.add_argument("--binary", default=RELEASE / "chunkcast")
    parser.add_argument("--fabric", choices=["relay", "multicast"], default="relay")
    parser.add_argument(
        "--discard",
        action=argparse.BooleanOptionalAction,
        default=False,
        help="servers keep no writer's bytes",
    )
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--large", type=int, default=500, help="frames of 4 MB in a run")
    parser.add_argument("--small", type=int, default=10_000, help="frames of 16 kB in a run")
    parser.add_argument("--measure", nargs=6, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.measure:
        verb, kind, cluster, *shape = options.measure
        measure(verb, kind, Load(options.binary, Path(cluster), *map(int, shape)))
        return
    for verb in ["write", "read"]:
        compare(options, verb, frames=options.large, size=4_000_000, in_flight=32)
        compare(options, verb, frames=options.small, size=16_000, in_flight=256)
    compare(options, "share", frames=10 * options.small, size=4000, in_flight=0)


if __name__ == "__main__":
    main()
