"""Compares the goodput of one Python writer, and of one detector's receiver, with one Rust writer.

cargo build --release && cargo build --release -p chunkcast-python --example rust_writer
pip install ./python cbor2 numpy pyzmq && python python/bench/goodput.py

The relay is slower than any writer. To load them fully, run as root with --fabric multicast.
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import contextmanager
from pathlib import Path

import cbor2
import numpy as np
import zmq

import chunkcast

RELEASE = Path(__file__).resolve().parents[2] / "target/release"


@contextmanager
def fresh_cluster(options):
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        shape = ["--fabric", options.fabric, "--servers", str(options.servers)]
        up = [options.binary, "dev", "up", folder, *shape]
        subprocess.run(up, check=True, capture_output=True)
        try:
            yield Path(folder, "cluster.toml")
        finally:
            subprocess.run([options.binary, "dev", "down", folder], check=True, capture_output=True)


def seconds_to_ingest(options, cluster: Path, frames: int, size: int, *more: str) -> float:
    """From the first message, sent as fast as it is taken, until all are acknowledged."""

    def message(kind, **fields):
        return cbor2.dumps({"type": kind, "series_id": 1, "series_unique_id": "X", **fields})

    # Made beforehand, so that only the receiver is timed.
    pixels = np.arange(size).astype(np.uint8).tobytes()
    images = [message("image", image_id=index, data=pixels) for index in range(frames)]
    with zmq.Context() as context, context.socket(zmq.PUSH) as push:
        address = f"tcp://127.0.0.1:{push.bind_to_random_port('tcp://127.0.0.1')}"
        line = [options.binary, "--cluster", cluster, "ingest", "dectris", address, "--run", "run"]
        line += ["--spool", cluster.parent / "spool", "--metrics", "127.0.0.1:0", *more]
        pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
        with subprocess.Popen(line, **pipes) as receiver:
            url = next(it.split()[-1] for it in receiver.stderr if "http://" in it)
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

            def await_acknowledged(count):
                while f"acknowledged_total {count}\n".encode() not in opener.open(url).read():
                    time.sleep(0.01)

            push.send(message("start", number_of_images=frames))
            await_acknowledged(1)
            began = time.perf_counter()
            for image in images:
                push.send(image, copy=False)
            await_acknowledged(1 + frames)
            seconds = time.perf_counter() - began
            receiver.terminate()
    return seconds


def seconds_for(options, kind: str, cluster: Path, frames: int, size: int, in_flight: int) -> float:
    if kind in ("ingest", "no-spool"):
        no_spool = ["--spool-gb", "0"] if kind == "no-spool" else []
        return seconds_to_ingest(options, cluster, frames, size, *no_spool)
    if kind == "rust":
        numbers = map(str, [frames, size, in_flight])
        return float(subprocess.check_output([RELEASE / "examples/rust_writer", cluster, *numbers]))
    array = np.arange(size).astype(np.uint8)
    frame = array if kind == "numpy" else array.tobytes()
    with chunkcast.Client(cluster, timeout=60) as client:
        client.put("warm-up", frame)
        began = time.perf_counter()
        with client.writer(buffer_bytes=in_flight * size) as writer:
            for index in range(frames):
                writer.put(f"run/{index:08}", frame)
        return time.perf_counter() - began


def seconds_inside(options, kind: str, cluster: Path, *load: int) -> float:
    """Runs `seconds_for` in a new process, inside the cluster's network."""
    inside = [options.binary, "dev", "exec", cluster.parent, "--", sys.executable, __file__]
    inside += ["--binary", options.binary, "--measure", kind, cluster, *map(str, load)]
    return float(subprocess.check_output(inside))


def compare(options, frames: int, size: int, in_flight: int) -> None:
    kinds = ["rust", *options.kinds]
    rates = {kind: [] for kind in kinds}
    for turn in range(options.rounds):
        for kind in np.roll(kinds, turn):
            with fresh_cluster(options) as cluster:
                seconds = seconds_inside(options, kind, cluster, frames, size, in_flight)
            rates[kind].append(frames * size / seconds / 1e6)
    print(f"{frames} frames of {size} bytes, {in_flight} in flight")
    for kind, runs in rates.items():
        share = statistics.median(runs) / statistics.median(rates["rust"])
        figures = "".join(f"{rate:6.0f}" for rate in runs)
        print(f"{kind:9}{figures} MB/s; median {share:.0%} of Rust", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--kinds", nargs="+", default=["bytes", "numpy", "ingest", "no-spool"])
    parser.add_argument("--dir", default="/dev/shm", help="needs 18 MB for each large frame")
    parser.add_argument("--binary", default=RELEASE / "chunkcast")
    parser.add_argument("--fabric", choices=["relay", "multicast"], default="relay")
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--large", type=int, default=500, help="frames of 4 MB in a run")
    parser.add_argument("--small", type=int, default=10_000, help="frames of 16 kB in a run")
    parser.add_argument("--measure", nargs=5, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.measure:
        kind, cluster, *load = options.measure
        print(seconds_for(options, kind, Path(cluster), *map(int, load)))
        return
    if options.large:
        compare(options, frames=options.large, size=4_000_000, in_flight=16)
    if options.small:
        compare(options, frames=options.small, size=16_000, in_flight=256)


if __name__ == "__main__":
    main()
