"""Times one Python writer of a series, as `crates/series/examples/series_speed.rs` does in Rust.

chunkcast dev exec DIR -- python python/bench/series.py DIR/cluster.toml FRAMES FRAME_BYTES
"""

import sys
import time
import uuid

import numpy as np

import chunkcast

# Frames cycle through so much memory, which no cache holds.
RING_BYTES = 256_000_000
BLOCK_BYTES = 4_000_000


def main(cluster: str, frames: int, size: int) -> None:
    def report(what: str, began: float) -> None:
        rate = frames / (time.perf_counter() - began)
        print(f"{what}: {rate:.0f} frames/s, {rate * size / 1e6:.0f} MB/s")

    per_block = max(BLOCK_BYTES // size, 1)
    shape = (RING_BYTES // (per_block * size), per_block, size)
    ring = np.random.default_rng().integers(0, 256, shape, np.uint8)
    firsts = range(0, frames, per_block)
    blocks = [ring[at % len(ring), : frames - first] for at, first in enumerate(firsts)]
    client = chunkcast.Client(cluster, timeout=60)
    series = chunkcast.Series.create(client, f"speed-{uuid.uuid4()}", shape=[size])

    began = time.perf_counter()
    with series.writer() as writer:
        for first, block in zip(firsts, blocks, strict=True):
            writer.put_block(first, block)
    report("write", began)

    array, began = series.array(), time.perf_counter()
    for first, block in zip(firsts, blocks, strict=True):
        assert np.array_equal(array[first : first + len(block)], block)
    report("read as an array", began)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
