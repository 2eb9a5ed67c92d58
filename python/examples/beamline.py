"""A powder sample is heated through a phase transition, and two servers die in the middle.

A made-up detector streams frames into a local cluster. Another process follows the run, integrates
each frame as it commits, and keeps a plot up to date. At the end the run is exported to NeXus.

    pip install './python[hdf5]' matplotlib
    python python/examples/beamline.py OUT      # and watch OUT/live.png
"""

import argparse
import json
import multiprocessing
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

import chunkcast
import chunkcast.hdf5

RUN = "heat-ramp-042"
SHAPE, DTYPE = (512, 512), np.dtype("<u2")
RADIUS = np.hypot(*(np.indices(SHAPE) - 255.5)).astype(np.intp)
RINGS = 256
# Radius in pixels and peak counts of the rings of each phase.
COLD_PHASE = [(62, 60), (72, 22), (101, 40), (119, 30), (156, 14), (202, 10)]
HOT_PHASE = [(58, 35), (67, 50), (96, 18), (108, 26), (139, 24), (181, 14), (221, 8)]
REDRAW_EVERY_S = 1.0


def expose(image: np.ndarray, heat: float, random: np.random.Generator) -> None:
    """Reads a frame out into `image`. The lattice expands as `heat` goes from 0 to 1."""
    radius, hot = np.arange(RADIUS.max() + 1), 1 / (1 + np.exp((0.75 - heat) * 30))
    counts = 1 + 4 * np.exp(-radius / 80)
    for share, phase in [(1 - hot, COLD_PHASE), (hot, HOT_PHASE)]:
        for centre, height in phase:
            counts += share * height * np.exp(-(((radius - centre * (1 - 0.04 * heat)) / 2) ** 2))
    image[:] = random.poisson(counts[RADIUS])


def detector(cluster: Path, frames: int, rate: float, began: float) -> int:
    """Streams the run from one reused buffer. Returns a checksum of all its pixels."""
    image, random, checksum = np.empty(SHAPE, DTYPE), np.random.default_rng(42), 0
    with chunkcast.Client(cluster, timeout=60) as client:
        with client.writer(buffer_bytes=256 << 20) as writer:
            for index in range(frames):
                expose(image, index / frames, random)
                time.sleep(max(0, began + index / rate - time.time()))
                # A detector cannot wait, so a full buffer must be an error and not a pause.
                writer.put(f"{RUN}/{index:06}", image, wait=0)
                checksum = zlib.crc32(image.data, checksum)
        # Every frame is durable by now, so this mark commits after them all.
        client.put(f"{RUN}/end", json.dumps({"frames": frames}).encode())
    return checksum


class LiveView:
    """The newest frame, the integrated patterns so far, and how late each frame was seen."""

    def __init__(self, frames: int, rate: float):
        self.rate = rate
        self.image = np.zeros(SHAPE, DTYPE)
        self.patterns = np.full((RINGS, frames), np.nan)
        self.delays = np.full(frames, np.nan)
        self.pixels_in_ring = np.bincount(RADIUS.ravel())

    def add(self, index: int, image: np.ndarray, seen_at: float) -> None:
        sums = np.bincount(RADIUS.ravel(), image.ravel())
        self.patterns[:, index] = (sums / self.pixels_in_ring)[:RINGS]
        self.image, self.delays[index] = image, seen_at - index / self.rate

    def draw(self, path: Path, killed_at: float) -> None:
        frames, seen = len(self.delays), np.isfinite(self.delays).sum()
        figure = Figure(figsize=(9, 4), layout="constrained")
        axes = figure.subplot_mosaic("ip;id", width_ratios=[2, 3], height_ratios=[2, 1])
        figure.suptitle(f"{RUN}: {seen} of {frames} frames read live")
        axes["i"].imshow(self.image, cmap="magma", vmax=60)
        axes["i"].set(title="Newest frame", xticks=[], yticks=[])
        span = (0, frames / self.rate)
        axes["p"].imshow(
            self.patterns, "magma", aspect="auto", origin="lower", extent=(*span, 0, RINGS)
        )
        axes["p"].set(title="Azimuthal integration", ylabel="radius (pixels)", xticklabels=[])
        axes["d"].plot(np.arange(frames) / self.rate, self.delays * 1000, ".", markersize=2)
        axes["d"].set(xlim=span, xlabel="time (s)", ylabel="exposure to\nanalysis (ms)")
        axes["d"].set_ylim(0, 1.5 * axes["d"].get_ylim()[1])
        if killed_at:
            axes["p"].axvline(killed_at, color="white", linestyle=":")
            axes["d"].axvline(killed_at, color="red", linestyle=":", label="two servers killed")
            axes["d"].legend(loc="upper left", frameon=False)
        figure.savefig(draft := path.with_suffix(".draft.png"), dpi=100)
        draft.replace(path)


def consumer(cluster: Path, options, began: float, killed_at) -> None:
    view, seen, done = LiveView(options.frames, options.rate), [], threading.Event()

    def keep_drawing():
        while not done.wait(REDRAW_EVERY_S):
            view.draw(options.out / "live.png", killed_at.value)

    painter = threading.Thread(target=keep_drawing, daemon=True)
    painter.start()
    with chunkcast.Client(cluster, timeout=60) as client:
        for commit in client.follow(f"{RUN}/"):
            name, data = commit.id.removeprefix(f"{RUN}/"), client.get(commit.id)
            if name == "end":
                break
            seen.append(int(name))
            view.add(int(name), np.frombuffer(data, DTYPE).reshape(SHAPE), time.time() - began)
    done.set()
    painter.join()
    view.draw(options.out / "live.png", killed_at.value)
    if sorted(seen) != list(range(json.loads(data)["frames"])):
        sys.exit("The consumer did not see every frame once.")
    print(
        f"The consumer saw {len(seen)} frames, each once, at most {view.delays.max():.2f} s late."
    )


def experiment(options, cluster: Path, dev) -> None:
    processes = multiprocessing.get_context("spawn")
    began, killed_at = time.time() + 3, processes.Value("d", 0)
    analysis = processes.Process(
        target=consumer, args=(cluster, options, began, killed_at), daemon=True
    )
    analysis.start()

    def kill_two_servers():
        servers = sorted(json.loads(dev("list", "--json")), key=lambda server: server["leader"])
        victims = [servers[-1]["name"], servers[0]["name"]]
        killed_at.value = time.time() - began
        dev("fault", "kill", ",".join(victims))
        print(f"Killed {victims[0]}, the leader, and {victims[1]}.")

    killer = threading.Timer(
        began + options.frames / options.rate / 2 - time.time(), kill_two_servers
    )
    killer.daemon = True
    killer.start()
    checksum = detector(cluster, options.frames, options.rate, began)
    killer.join()
    analysis.join()
    if analysis.exitcode:
        sys.exit("The consumer failed.")

    path = options.out / f"{RUN}.nxs"
    with chunkcast.Client(cluster, timeout=60) as client:
        chunkcast.hdf5.export(
            client, RUN, path, frames=options.frames, shape=SHAPE, dtype=DTYPE, overwrite=True
        )
        deadline = time.monotonic() + 60  # Only a leader knows which servers are down.
        while (status := client.status()).short_of_copies is None and time.monotonic() < deadline:
            time.sleep(0.1)
        down = " and ".join(status.servers_down)
    print(f"Exported {path} with {down} down.")
    print(f"The detector's pixels had CRC-32 {checksum:08x}.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("out", type=Path, help="a folder for the plot and the NeXus file")
    parser.add_argument("--frames", type=int, default=400)
    parser.add_argument("--rate", type=float, default=40, help="frames a second")
    parser.add_argument("--binary", default="chunkcast", help="the chunkcast command")
    options = parser.parse_args()
    options.out.mkdir(parents=True, exist_ok=True)

    with tempfile.TemporaryDirectory(dir=options.out) as folder:

        def dev(verb: str, *arguments: str) -> bytes:
            line = [options.binary, "dev", verb, folder, *arguments]
            result = subprocess.run(line, capture_output=True)
            return result.stdout if result.returncode == 0 else sys.exit(result.stderr.decode())

        dev("up", "--servers", "12")
        try:
            experiment(options, Path(folder, "cluster.toml"), dev)
        finally:
            dev("down")


if __name__ == "__main__":
    main()
