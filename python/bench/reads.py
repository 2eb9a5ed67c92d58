"""Times reads of small frames, and how soon a follower has a frame after its acknowledgement.

CHUNKCAST_CLUSTER=cluster.toml python python/bench/reads.py
"""

import multiprocessing
import os
import statistics
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection

import chunkcast

SIZE = 16_000
FRAMES_READ = 5000
FRAMES_FOLLOWED = 300
FRAME_PERIOD_S = 0.01


def time_reads(client: chunkcast.Client, run: str) -> None:
    frames = {f"{run}/{index:06}": os.urandom(SIZE) for index in range(FRAMES_READ)}
    with client.writer() as writer:
        for id, frame in frames.items():
            writer.put(id, frame)

    def read(ids: list[str]) -> bool:
        return all(client.get(id) == frames[id] for id in ids)

    for threads in [1, 16]:
        began, cpu_before = time.perf_counter(), time.process_time()
        with ThreadPoolExecutor(threads) as pool:
            assert all(pool.map(read, [list(frames)[first::threads] for first in range(threads)]))
        rate = FRAMES_READ / (time.perf_counter() - began)
        cpu_us = (time.process_time() - cpu_before) / FRAMES_READ * 1e6
        print(f"get on {threads} threads: {rate:.0f} a second, {cpu_us:.0f} µs of CPU each")


def follow(run: str, parent: Connection) -> None:
    with chunkcast.Client() as client:
        follower, had_at = client.follow(f"{run}/"), {}
        parent.send("ready")
        for _, commit in zip(range(FRAMES_FOLLOWED), follower, strict=False):
            assert len(client.get(commit.id)) == SIZE
            had_at[commit.id] = time.monotonic()
        parent.send(had_at)


def time_following(client: chunkcast.Client, run: str) -> None:
    ours, theirs = multiprocessing.Pipe()
    multiprocessing.get_context("spawn").Process(target=follow, args=(run, theirs)).start()
    ours.recv()
    acknowledged_at = {}
    for index in range(FRAMES_FOLLOWED):
        time.sleep(FRAME_PERIOD_S)
        client.put(f"{run}/{index}", os.urandom(SIZE))
        acknowledged_at[f"{run}/{index}"] = time.monotonic()
    waits_ms = [1000 * (at - acknowledged_at[id]) for id, at in ours.recv().items()]
    median, p99 = statistics.median(waits_ms), statistics.quantiles(waits_ms, n=100)[-1]
    print(f"from acknowledgement to bytes: median {median:.2f} ms, p99 {p99:.2f} ms")


if __name__ == "__main__":
    with chunkcast.Client() as shared:
        time_following(shared, uuid.uuid4().hex)
        time_reads(shared, uuid.uuid4().hex)
