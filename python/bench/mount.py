"""Times programs on a mount, beside the same files on a local file system and on `rclone mount`.

CHUNKCAST_CLUSTER=cluster.toml python python/bench/mount.py SCRATCH [--rclone] [--dials FOLDER]

Each case runs twice on a new mount: first with nothing cached, and then again. Answers are checked.
It stores about 3 GB. With `--dials`, it compares the spots of a running series and its export.
"""

import argparse
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
import uuid
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import partial
from pathlib import Path

import h5py
import hdf5plugin
import numpy as np

import chunkcast
from chunkcast import hdf5

DATA = "entry/data/data"
LARGE_BYTES, READ_BYTES = 2 << 30, 1 << 20
SMALL_FILES, SMALL_BYTES = 10_000, 16_000
# Frames, and the shape of each.
SERIES = {"small": (10_000, (80, 100)), "large": (100, (1400, 1400))}
SIMULATOR = Path(__file__).parents[1] / "examples/simulated_eiger.py"
LIST_SPOTS = """
import json
from dials.array_family import flex
spots = flex.reflection_table.from_file("strong.refl")
print(json.dumps(sorted(zip(spots["xyzobs.px.value"], spots["intensity.sum.value"]))))
"""
PIPE = {"stdout": subprocess.PIPE, "text": True}


@contextmanager
def running(*line: object, **options: object) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(list(map(str, line)), **PIPE, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def ours(binary: str, run: str, folder: Path) -> Iterator[Path]:
    with running(binary, "mount", folder, "--prefix", run, "--metrics=127.0.0.1:0") as mount:
        _, url = mount.stdout.readline(), mount.stdout.readline()
        yield folder
        sheet = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url).read()
        print(f"{int(re.search(rb'fetched_bytes_total (.*)', sheet)[1]) / 1e6:7.0f} MB", end="")


@contextmanager
def rclone(binary: str, run: str, folder: Path) -> Iterator[Path]:
    keys = {"AWS_ACCESS_KEY_ID": "bench", "AWS_SECRET_ACCESS_KEY": uuid.uuid4().hex}
    environment = {"PATH": os.environ["PATH"], "CHUNKCAST_CLUSTER": os.environ["CHUNKCAST_CLUSTER"]}
    with running(binary, "s3", "--listen=127.0.0.1:0", env=environment | keys) as gateway:
        options = ["--config=", "--read-only", "--use-server-modtime", "--s3-provider=Other", "-q"]
        options += [f"--s3-endpoint={gateway.stdout.readline().strip()}"]
        options += ["--s3-access-key-id=bench", "--s3-secret-access-key", [*keys.values()][1]]
        with running("rclone", "mount", f":s3:{run}", folder, *options, env=environment) as mount:
            while not folder.is_mount() and mount.poll() is None:
                time.sleep(0.01)
            yield folder


def large_file(root: Path, flags: int = 0) -> int:
    """Checks the head of each read, since a checksum of all would be the bottleneck."""
    buffer, check = memoryview(bytearray(READ_BYTES)), 0
    with open(os.open(root / "large", os.O_RDONLY | flags), "rb", 0) as file:
        while count := file.readinto(buffer):
            check = zlib.crc32(buffer[:64], check + count)
    return check


def small_files(root: Path) -> int:
    names = sorted(os.listdir(root / "files"))
    return sum(zlib.crc32((root / "files" / name).read_bytes()) for name in names)


def tar(root: Path) -> int:
    return int(subprocess.check_output("tar c --sort=name files | wc -c", shell=True, cwd=root))


def find(root: Path) -> int:
    return len(subprocess.check_output(["find", "files", "-type", "f", "-size", "+1"], cwd=root))


def random_frames(name: str, root: Path) -> int:
    with h5py.File(root / f"{name}.h5") as file:
        data = file[DATA]
        numbers = random.Random(1).sample(range(len(data)), min(len(data), 1000))
        return sum(int(data[number][::7].sum()) for number in numbers)


def store(client: chunkcast.Client, run: str, local: Path) -> None:
    """`rclone` gets the exports, since it has no other HDF5 files."""
    draw = np.random.default_rng()
    (local / "files").mkdir(parents=True)
    with open(local / "large", "wb") as file:
        file.writelines(draw.bytes(1 << 26) for _ in range(LARGE_BYTES >> 26))
    for number in range(SMALL_FILES):
        (local / f"files/{number:05}").write_bytes(draw.bytes(SMALL_BYTES))
    for name, (frames, shape) in SERIES.items():
        series = chunkcast.Series.create(client, f"{run}/{name}-s", shape=shape, dtype="uint16")
        with series.writer() as writer:
            writer.put_block(0, draw.integers(0, 1 << 16, (frames, *shape), "uint16"))
        series.end(frames)
        hdf5.export(client, series.run, local / f"{name}-export.h5")
    client.upload_folder(run, local)


def timed(case: Callable[[Path], int], root: Path) -> tuple[float, int]:
    began = time.perf_counter()
    answer = case(root)
    return time.perf_counter() - began, answer


def compare(
    client: chunkcast.Client, binary: str, run: str, scratch: Path, with_rclone: bool
) -> None:
    store(client, run, local := scratch / "local")
    places: dict[str, Callable[[], AbstractContextManager[Path]]] = {
        "local": partial(nullcontext, local),
        "mount": partial(ours, binary, run, scratch / "mount"),
    }
    if with_rclone:
        places["rclone"] = partial(rclone, binary, run, scratch / "mount")
    cases = {"large file": large_file, "10,000 files": small_files, "find": find}
    cases["tar of those"] = tar
    cases["large, O_DIRECT"] = partial(large_file, flags=os.O_DIRECT)
    seconds, _ = timed(lambda _: sum(map(len, client.stream(f"{run}/large", 1))), local)
    print(f"The client streams the large file of {LARGE_BYTES / 1e9:.2f} GB in {seconds:.2f} s")
    for name in [*cases, *SERIES]:
        print(f"{name:16}", end="")
        answers = set()
        for place, enter in places.items():
            series = f"{name}-s" if place == "mount" else f"{name}-export"
            with enter() as root:
                passes = [
                    timed(cases.get(name, partial(random_frames, series)), root) for _ in "12"
                ]
                print(f" | {place} {passes[0][0]:6.3f} {passes[1][0]:6.3f} s", end="", flush=True)
            answers |= {answer for _, answer in passes}
        assert len(answers) == 1
        print()


def beside_ingest(client: chunkcast.Client, binary: str, run: str, scratch: Path) -> None:
    """A detector writes 100 frames of 1 MB a second, while two mounts read without a pause."""
    frames, shape = 500, (1000, 500)
    series = chunkcast.Series.create(client, f"{run}/live", shape=shape, dtype="uint16")
    series.end(frames)
    (scratch / "other").mkdir()

    def take() -> list[tuple[float, float]]:
        began, times = time.monotonic(), []
        with series.writer() as writer:
            for number in range(frames):
                time.sleep(max(0, (due := began + number / 100) - time.monotonic()))
                writer.put(number, np.full(shape, number, "uint16"))
                if number % 10 == 9:
                    writer.flush()
                    times.append((due, time.monotonic()))
        return times

    with (
        ours(binary, run, scratch / "mount") as one,
        ours(binary, run, scratch / "other") as other,
        h5py.File(one / "live.h5") as file,
        ThreadPoolExecutor() as pool,
    ):
        loop = 'for _ in $(seq 9); do dd status=none bs=1M iflag=direct if="$0" of=/dev/null; done'
        with running("timeout", 6, "sh", "-c", loop, other / "large"):
            # h5py keeps the GIL while it waits, so this reads the same bytes by itself.
            offsets = [file[DATA].id.get_chunk_info(n).byte_offset for n in range(9, frames, 10)]
            taking, read = pool.submit(take), []
            with open(one / "live.h5", "rb", 0) as raw:
                for number, offset in zip(range(9, frames, 10), offsets, strict=True):
                    assert os.pread(raw.fileno(), 2, offset) == number.to_bytes(2, "little")
                    read.append(time.monotonic())
            times = taking.result()
    late = max(acknowledged - due for due, acknowledged in times)
    behind = max(at - acknowledged for at, (_, acknowledged) in zip(read, times, strict=True))
    print(f"\nBeside reading: acknowledged within {late:.3f} s, and read {behind:.3f} s after that")


def dials(programs: Path, binary: str, run: str, scratch: Path) -> None:
    def spots(master: Path, name: str) -> tuple[list[object], list[object]]:
        (folder := scratch / name).mkdir()
        plugins = os.environ | {"HDF5_PLUGIN_PATH": hdf5plugin.PLUGIN_PATH}
        call = partial(subprocess.check_output, cwd=folder, env=plugins, text=True)
        call([programs / "dials.import", master])
        images = len(os.listdir(master.with_suffix(""))) - 1 if name == "live" else "all"
        print(f"{name}: imported with {images} images stored")
        # The simulator's image has only lone bright pixels, and is the same every time.
        options = "nproc=2", "min_spot_size=1", "max_separation=100"
        call([programs / "dials.find_spots", "imported.expt", *options])
        models = json.loads((folder / "imported.expt").read_text())
        found = json.loads(call([programs / "python", "-c", LIST_SPOTS]))
        return found, [models[it] for it in ("beam", "detector", "goniometer", "scan")]

    line = [binary, "ingest", "dectris", "tcp://127.0.0.1:31001", "--run", run, "--series=1"]
    with (
        running(*line, "--json", "--spool", scratch / "spool") as receiver,
        running(sys.executable, SIMULATOR, "--images=20", "--frame-time=1") as simulator,
        ours(binary, run, scratch / "mount") as root,
    ):
        while not (masters := [it for it in os.listdir(root) if it.endswith(".nxs")]):
            assert simulator.poll() is None
            time.sleep(0.1)
        live = spots(root / masters[0], "live")
        series = json.loads(receiver.stdout.readline())["series"]
        finished = spots(root / masters[0], "finished")
    subprocess.run(["chunkcast-nxmx", series, scratch / "export.nxs"], check=True)
    exported = spots(scratch / "export.nxs", "export")
    assert exported[0] and live == finished == exported
    print(f"The models and all {len(exported[0])} spots are the same")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scratch", help="on the local file system")
    parser.add_argument("--binary", default="chunkcast")
    parser.add_argument("--rclone", action="store_true", help="this adds minutes")
    parser.add_argument("--dials", type=Path, help="the folder with dials.import")
    given, run = parser.parse_args(), f"mount-{uuid.uuid4().hex[:8]}"
    with chunkcast.Client() as client, tempfile.TemporaryDirectory(dir=given.scratch) as scratch:
        Path(scratch, "mount").mkdir()
        if given.dials:
            dials(given.dials, given.binary, run, Path(scratch))
        else:
            compare(client, given.binary, run, Path(scratch), given.rclone)
            beside_ingest(client, given.binary, run, Path(scratch))
        client.retire(run)


if __name__ == "__main__":
    main()
