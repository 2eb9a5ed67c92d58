"""Compares C++, Python, `put`, the detector's receiver and the S3 gateway with one Rust writer.

cargo build --release && cargo build --release -p chunkcast-python --example rust_writer
c/install target/c && c++ -O2 -I target/c/include c/bench/writer.cpp target/c/lib/libchunkcast.a \
    -o target/release/examples/cpp_writer
pip install ./python boto3 cbor2 numpy && python python/bench/goodput.py

The relay is slower than any writer. To load them fully, run as root with --fabric multicast, and
add --discard to take the disks out of the way. Each figure is MB/s, and the writer's own CPU s/GB.
"""

import argparse
import http.client
import os
import resource
import socket
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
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

    def command(self, *words: str | Path) -> list[str | Path]:
        return [self.binary, "--cluster", self.cluster, *words]


# The seconds that a load took, and the writer's CPU seconds.
Timing = tuple[float, float]


def children_cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def time_example(load: Load, name: str) -> Timing:
    numbers = map(str, [load.frames, load.size, load.in_flight, load.distinct])
    seconds = subprocess.check_output([RELEASE / "examples" / name, load.cluster, *numbers])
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


def time_s3(load: Load) -> Timing:
    """Requests are signed beforehand, since boto3 itself is far slower than the gateway."""
    ring, keys = load.ring(), load.cluster.parent / "access-keys"
    keys.write_text("bench secret\n")
    with serving(load.command("s3", "--listen", "127.0.0.1:0", "--access-keys", keys)) as url:
        signer = boto3.client(
            "s3",
            endpoint_url=url,
            aws_access_key_id="bench",
            aws_secret_access_key="secret",
            region_name="us-east-1",
            config=botocore.config.Config(signature_version="s3v4"),
        )
        objects = ({"Bucket": "run", "Key": f"{index:08}"} for index in range(load.frames))
        paths = [signer.generate_presigned_url("put_object", it)[len(url) :] for it in objects]

        def upload(first: int) -> None:
            connection = http.client.HTTPConnection(url.removeprefix("http://"))
            for index in range(first, load.frames, load.in_flight):
                connection.request("PUT", paths[index], ring[index % len(ring)].data)
                response = connection.getresponse()
                if (answer := (response.status, response.read())) != (200, b""):
                    raise RuntimeError(answer)

        began = time.perf_counter()
        with ThreadPoolExecutor(load.in_flight) as pool:
            list(pool.map(upload, range(load.in_flight)))
        seconds = time.perf_counter() - began
    return seconds, children_cpu_s()


KINDS: dict[str, Callable[[Load], Timing]] = {
    "rust": lambda load: time_example(load, "rust_writer"),
    "c++": lambda load: time_example(load, "cpp_writer"),
    "bytes": lambda load: time_python(load, as_bytes=True),
    "numpy": lambda load: time_python(load, as_bytes=False),
    "put": time_put,
    "ingest": time_ingest,
    "from-bbr": lambda load: time_ingest(load, congestion=b"bbr"),
    "no-spool": lambda load: time_ingest(load, "--spool-gb", "0"),
    "s3": time_s3,
}


def measure(kind: str, load: Load) -> None:
    timing = KINDS[kind](load)
    with chunkcast.Client(load.cluster) as client:
        stored = sum((record.size or 0) >= load.size for record in client.list("run/"))
    if stored != load.frames:
        sys.exit(f"{kind} stored {stored} of {load.frames} frames")
    print(*timing)


def time_on_fresh_cluster(options: argparse.Namespace, kind: str, *shape: int) -> Timing:
    """Runs `measure` in a new process, inside the cluster's network."""
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        up = [options.binary, "dev", "up", folder, "--fabric", options.fabric]
        up += ["--servers", str(options.servers), *["--discard"] * options.discard]
        subprocess.run(up, check=True, capture_output=True)
        try:
            inside = [options.binary, "dev", "exec", folder, "--", sys.executable, __file__]
            inside += ["--binary", options.binary, "--measure", kind, f"{folder}/cluster.toml"]
            printed = subprocess.check_output([*inside, *map(str, shape)], timeout=RUN_TIMEOUT_S)
        finally:
            subprocess.run([options.binary, "dev", "down", folder], check=True, capture_output=True)
    seconds, cpu_s = map(float, printed.split())
    return seconds, cpu_s


def compare(options: argparse.Namespace, frames: int, size: int, in_flight: int) -> None:
    timings: dict[str, list[Timing]] = {kind: [] for kind in ["rust", *options.kinds]}
    for turn in range(options.rounds):
        for kind in np.roll(list(timings), turn):
            timings[kind].append(time_on_fresh_cluster(options, kind, frames, size, in_flight))
    mark, gb = "NOT DURABLE (--discard): " * options.discard, frames * size / 1e9
    print(f"{mark}{frames} frames of {size} bytes, {in_flight} in flight")
    usual_s = {kind: statistics.median(run[0] for run in runs) for kind, runs in timings.items()}
    for kind, runs in timings.items():
        figures = "".join(f"{1000 * gb / took:6.0f} ({cpu_s / gb:.2f})" for took, cpu_s in runs)
        share = usual_s["rust"] / usual_s[kind]
        print(f"{kind:9}{figures}; median {share:.0%} of Rust", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=list(KINDS))
    parser.add_argument("--dir", default="/dev/shm", help="needs 18 MB for each large frame kept")
    parser.add_argument("--binary", default=RELEASE / "chunkcast")
    parser.add_argument("--fabric", choices=["relay", "multicast"], default="relay")
    parser.add_argument("--discard", action="store_true", help="servers keep no bytes")
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--large", type=int, default=500, help="frames of 4 MB in a run")
    parser.add_argument("--small", type=int, default=10_000, help="frames of 16 kB in a run")
    parser.add_argument("--measure", nargs=5, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.measure:
        kind, cluster, *shape = options.measure
        measure(kind, Load(options.binary, Path(cluster), *map(int, shape)))
        return
    if options.large:
        compare(options, frames=options.large, size=4_000_000, in_flight=32)
    if options.small:
        compare(options, frames=options.small, size=16_000, in_flight=256)


if __name__ == "__main__":
    main()
