"""Compares the goodput of one Python writer with one Rust writer, in turns, on fresh clusters.

cargo build --release && cargo build --release -p chunkcast-python --example rust_writer
pip install ./python numpy && python python/bench/goodput.py
"""

import argparse
import statistics
import subprocess
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import numpy as np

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


def seconds_for(kind: str, cluster: Path, frames: int, size: int, in_flight: int) -> float:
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
    kinds = ["rust", "bytes", "numpy"]
    rates = {kind: [] for kind in kinds}
    for turn in range(options.rounds):
        for kind in np.roll(kinds, turn):
            with fresh_cluster(options) as cluster:
                seconds = seconds_for(kind, cluster, frames, size, in_flight)
            rates[kind].append(frames * size / seconds / 1e6)
    print(f"{frames} frames of {size} bytes, {in_flight} in flight")
    for kind, runs in rates.items():
        share = statistics.median(runs) / statistics.median(rates["rust"])
        figures = "".join(f"{rate:6.0f}" for rate in runs)
        print(f"{kind:6}{figures} MB/s; median {share:.0%} of Rust", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--dir", default="/dev/shm", help="needs 7 GB")
    parser.add_argument("--binary", default=RELEASE / "chunkcast")
    options = parser.parse_args()
    compare(options, frames=500, size=4_000_000, in_flight=16)
    compare(options, frames=10_000, size=16_000, in_flight=256)


if __name__ == "__main__":
    main()
