"""Compares the goodput of one Python writer, and of one detector's receiver, with one Rust writer.

cargo build --release && cargo build --release -p chunkcast-python --example rust_writer
pip install ./python cbor2 numpy pyzmq && python python/bench/goodput.py
"""

import argparse
import statistics
import subprocess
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
        subprocess.run([options.binary, "dev", "up", folder], check=True, capture_output=True)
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


def compare(options, frames: int, size: int, in_flight: int) -> None:
    kinds = ["rust", *options.kinds]
    rates = {kind: [] for kind in kinds}
    for turn in range(options.rounds):
        for kind in np.roll(kinds, turn):
            with fresh_cluster(options) as cluster:
                seconds = seconds_for(options, kind, cluster, frames, size, in_flight)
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
    parser.add_argument("--dir", default="/dev/shm", help="needs 9 GB")
    parser.add_argument("--binary", default=RELEASE / "chunkcast")
    options = parser.parse_args()
    compare(options, frames=500, size=4_000_000, in_flight=16)
    compare(options, frames=10_000, size=16_000, in_flight=256)


if __name__ == "__main__":
    main()
