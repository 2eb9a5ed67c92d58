"""`chunkcast mount`: a series as RUN.h5 and RUN.nxs, which must equal its export."""

import errno
import os
import re
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cbor2
import h5py
import hdf5plugin
import numpy as np
import pytest
import test_stream_v1 as v1
from mounting import await_truth, mounted, needs_fuse, raises
from test_detector import SHAPE, image, message
from test_nxmx import START

import chunkcast
from chunkcast import hdf5, nxmx

pytestmark = needs_fuse
DATA = "entry/data/data"
TYPES = [f"{it}{bits}" for it in ("uint", "int", "float") for bits in (8, 16, 32, 64)]
TYPES.remove("float8")
TAGS = {"uint8": 64, "uint16": 69, "uint32": 70, "float32": 85}


@pytest.fixture(scope="module")
def mount(cluster):
    with mounted(cluster, "--wait=60") as mount:
        yield mount


def draw(shape, dtype):
    return np.random.default_rng(0).integers(-3, 100, shape).astype(dtype)


def pack(pixels, codec):
    if codec is None:
        return pixels.tobytes()
    with h5py.File("pack", "w", driver="core", backing_store=False) as file:
        data = file.create_dataset("x", data=pixels, chunks=pixels.shape, **hdf5._FILTERS[codec])
        return data.id.read_direct_chunk((0,) * pixels.ndim)[1]


def put(series, pixels, numbers):
    with series.writer() as writer:
        for number in numbers:
            parts = pixels[number] if series.modules > 1 else [pixels[number]]
            for module, part in enumerate(parts):
                writer.put(number, pack(part, series.codec), module=module)


def detector_image(number, pixels, codec, channels=("threshold_1",)):
    data = pack(pixels, codec)
    if codec:
        data = cbor2.CBORTag(56500, [codec, pixels.itemsize if codec == "bslz4" else 0, data])
    array = cbor2.CBORTag(40, [pixels.shape, cbor2.CBORTag(TAGS[pixels.dtype.name], data)])
    return message("image", image_id=number, data=dict.fromkeys(channels, array))


def dump(path):
    out = Path(path).name + ".bin"
    line = ["h5dump", "-d", DATA, "-b", "LE", "-o", out, path]
    plugins = {"HDF5_PLUGIN_PATH": hdf5plugin.PLUGIN_PATH}
    subprocess.run(line, env=os.environ | plugins, check=True, stdout=subprocess.DEVNULL)
    return Path(out).read_bytes()


def assert_equal(path, exported, pixels):
    with h5py.File(path) as ours, h5py.File(exported) as theirs:
        forms = [(it.shape, it.dtype, it.chunks) for it in (ours[DATA], theirs[DATA])]
        assert forms[0] == forms[1]
        assert np.array_equal(ours[DATA], theirs[DATA]) and np.array_equal(ours[DATA], pixels)
    if shutil.which("h5dump") and pixels.dtype != "float16":
        assert dump(path) == pixels.tobytes()


@pytest.mark.parametrize("codec", [None, "bslz4", "lz4"])
def test_a_packed_series_equals_its_export(mount, client, run, tmp_path, monkeypatch, codec):
    monkeypatch.chdir(tmp_path)
    cases = [(it, 1, (3, 9, 31)) for it in TYPES] + [("uint16", 3, (70, 3, 2, 5, 7))]
    for number, (dtype, modules, shape) in enumerate([*cases, ("uint8", 1, (4100, 9))]):
        name, pixels = f"{run}/{number}", draw(shape, dtype)
        form = {"shape": shape[1 + (modules > 1) :], "dtype": dtype, "modules": modules}
        series = chunkcast.Series.create(client, name, **form, codec=codec, hosts=2)
        put(series, pixels, range(len(pixels)))
        hdf5.export(client, name, f"{number}.nxs")
        assert_equal(mount / f"{name}.h5", f"{number}.nxs", pixels)
        series.end(len(pixels))
        assert_equal(mount / f"{name}.h5", f"{number}.nxs", pixels)


@pytest.mark.parametrize("codec", [None, "bslz4", "lz4"])
def test_a_detectors_series_equals_its_export(mount, client, run, tmp_path, monkeypatch, codec):
    monkeypatch.chdir(tmp_path)
    for dtype in TAGS:
        client.put(f"{run}/{dtype}/start", message("start", **START))
        pixels = draw((3, *SHAPE), dtype)
        for number, frame in enumerate(pixels):
            client.put(f"{run}/{dtype}/{number:06}", detector_image(number, frame, codec))
        nxmx.export(client, f"{run}/{dtype}", dtype)
        assert_equal(mount / f"{run}/{dtype}.h5", dtype, pixels)


@pytest.mark.parametrize("encoding", ["<", "bs16-lz4<", "lz4<"])
def test_stream_v1_equals_its_export(mount, client, run, tmp_path, monkeypatch, encoding):
    monkeypatch.chdir(tmp_path)
    client.put(f"{run}/start", cbor2.dumps(v1.header("all")))
    for number in range(4):
        client.put(f"{run}/{number:06}", cbor2.dumps(v1.image(number, encoding)))
    nxmx.export(client, run, "export")
    assert_equal(
        mount / f"{run}.h5",
        "export",
        np.ones((4, *SHAPE), "<u2") * np.uint16(v1.PIXELS)[:, None, None],
    )


def fields(path):
    found = {}

    def note(name, it):
        value = np.asarray(it[()]).tolist() if isinstance(it, h5py.Dataset) else None
        found[name] = value, {key: str(it.attrs[key]) for key in it.attrs}

    with h5py.File(path) as file:
        file.visititems(note)
    return {name: it for name, it in found.items() if "data" not in name.split("/")}


def test_a_program_starts_on_a_running_series_and_waits_for_its_frames(
    cluster, mount, client, run, tmp_path
):
    pixels, master = draw((3, *SHAPE), "uint16"), mount / f"{run}/s.nxs"
    client.put(f"{run}/s/start", message("start", **START))
    assert os.listdir(mount / run) == ["s"]
    client.put(f"{run}/s/000001", detector_image(1, pixels[1], "bslz4"))
    assert os.listdir(mount / run) == ["s", "s.h5", "s.nxs"]
    with h5py.File(master) as file, ThreadPoolExecutor() as pool:
        data = file[DATA]
        assert data.shape == pixels.shape and np.array_equal(data[1], pixels[1])
        requests = mount.metric("requests")
        last = pool.submit(lambda: (mount / f"{run}/s.h5").read_bytes())
        while mount.metric("requests") < requests + 3:
            pass
        assert not last.done()
        for number in (2, 0):
            client.put(f"{run}/s/{number:06}", detector_image(number, pixels[number], "bslz4"))
        assert np.array_equal(data, pixels)
        (tmp_path / "copy").write_bytes(last.result())
    with h5py.File(tmp_path / "copy") as copy:
        assert np.array_equal(copy[DATA], pixels)

    nxmx.export(client, f"{run}/s", tmp_path / "export")
    assert fields(master) == fields(tmp_path / "export")
    with mounted(cluster, "--prefix", run) as other:
        for name in ("s.h5", "s.nxs"):
            assert (other / name).read_bytes() == (mount / run / name).read_bytes()


@pytest.mark.parametrize("codec", [None, "bslz4"])
def test_a_missing_or_misshapen_frame_is_an_error_and_never_zeros(cluster, client, run, codec):
    pixels = draw((9, 5, 7), "uint16")
    series = chunkcast.Series.create(client, run, shape=(5, 7), dtype="uint16", codec=codec)
    with mounted(cluster, "--wait=0.05") as mount:
        with h5py.File(mount / f"{run}.h5") as empty:
            put(series, pixels, [0, 1, 3, 5])
            with h5py.File(mount / f"{run}.h5") as later:
                assert (len(empty[DATA]), len(later[DATA])) == (0, 6)
        if codec:
            with series.writer() as writer:
                writer.put(4, pack(pixels[4], codec)[:-3])
        series.end(9)
        with h5py.File(mount / f"{run}.h5") as file:
            for number in (2, 4, 8):
                with pytest.raises(OSError, match="Input/output error"):
                    file[DATA][number]
            assert np.array_equal(file[DATA][[0, 1, 3, 5]], pixels[[0, 1, 3, 5]])
            put(series, pixels, [2])
            assert np.array_equal(file[DATA][2], pixels[2])


def test_a_series_in_doubt_is_refused_and_a_stored_name_comes_first(cluster, mount, client, run):
    for name in ("mixed", "shadowed", "far", "two"):
        start = START | {"detector_translation": [0, 0, 0]} if name == "far" else START
        client.put(f"{run}/{name}/start", message("start", **start))
        two = detector_image(0, np.full(SHAPE, 7, "<u2"), None, ("a", "b"))
        client.put(f"{run}/{name}/000000", two if name == "two" else image(0))
    with h5py.File(mount / f"{run}/mixed.h5") as file:
        client.put(f"{run}/mixed/start.conflict-1", b"")
        client.put(f"{run}/mixed/000001", image(1))
        with pytest.raises(OSError, match="Input/output error"):
            file[DATA][1]
    for name in ("mixed.h5", "far.nxs", "two.h5"):
        with raises():
            (mount / run / name).stat()
    client.put(f"{run}/shadowed.h5", b"stored")
    assert (mount / f"{run}/shadowed.h5").read_bytes() == b"stored"
    with raises(errno.ENOENT):
        (mount / f"{run}/shadowed.nxs").stat()

    with mounted(cluster, "--nxmx=chunkcast-nxmx --distance 0.3") as told:
        assert fields(told / f"{run}/far.nxs")["entry/instrument/detector/distance"][0] == 0.3
    with mounted(cluster, "--channel=b") as told, h5py.File(told / f"{run}/two.h5") as file:
        assert file[DATA][0, 0, 0] == 7
    with mounted(cluster, "--stored-only") as plain:
        assert os.listdir(plain / run) == ["far", "mixed", "shadowed.h5", "shadowed", "two"]


def test_a_start_may_have_its_type_after_its_masks(mount, client, run):
    start = cbor2.loads(message("start", **START))
    client.put(f"{run}/s/start", cbor2.dumps({"mask": bytes(9000), **start}))
    client.put(f"{run}/s/000000", image(0, 7))
    client.put(f"{run}/t/start", cbor2.dumps({"mask": bytes(9000)}))
    client.put(f"{run}/t/000000", image(0))
    assert os.listdir(mount / run) == ["s", "s.h5", "s.nxs", "t"]
    with h5py.File(mount / f"{run}/s.h5") as file:
        assert file[DATA][0, 0, 0] == 7


def test_a_slow_master_is_written_once_where_no_other_user_can_read(cluster, client, run, tmp_path):
    client.put(f"{run}/start", message("start", **START))
    client.put(f"{run}/000000", image(0))
    exporter = tmp_path / "exporter"
    exporter.write_text(
        '#!/bin/bash\nsleep 3; stat -c %a "${!#%/*}" >> "$0.log"; echo master > "${!#}"\n'
    )
    exporter.chmod(0o755)
    with mounted(cluster, "--nxmx", exporter) as mount:
        assert (mount / f"{run}.nxs").read_text() == "master\n"
    assert exporter.with_suffix(".log").read_text() == "700\n"


def test_a_series_of_large_frames_can_be_mapped(mount, client, run):
    if tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 6):
        pytest.skip("needs Linux 6.6")
    series = chunkcast.Series.create(client, run, shape=(512, 512), dtype="uint16")
    put(series, np.full((2, 512, 512), 7, "uint16"), range(2))
    series.end(2)
    assert np.memmap(mount / f"{run}.h5", "uint16", mode="r")[-1] == 7


def test_readers_of_more_than_the_cache_holds_fetch_each_frame_once(cluster, client, run):
    readers, size = 4, 12 << 20
    series = chunkcast.Series.create(client, run, shape=(size,))
    put(series, np.ones((readers, size), "uint8"), range(readers))
    series.end(readers)
    with mounted(cluster, "--cache-mib=16") as mount, open(mount / f"{run}.h5", "rb", 0) as file:
        end, in_step = os.fstat(file.fileno()).st_size, threading.Barrier(readers)

        def read(number):
            for at in range(end - (number + 1) * size, end - number * size, 1 << 20):
                in_step.wait()
                assert os.pread(file.fileno(), 1 << 20, at) == b"\1" * (1 << 20)

        with ThreadPoolExecutor(readers) as pool:
            list(pool.map(read, range(readers)))
        assert mount.metric("fetched_bytes") <= 3 * readers * size


def test_readers_of_a_missing_frame_wait_together(cluster, client, run):
    series = chunkcast.Series.create(client, run, shape=(64,))
    series.end(1)
    readers, wait_s = 32, 1
    with mounted(cluster, f"--wait={wait_s}") as mount, open(mount / f"{run}.h5", "rb", 0) as file:
        last, ends = os.fstat(file.fileno()).st_size - 1, []

        def read(_):
            with raises():
                os.pread(file.fileno(), 1, last)
            ends.append(time.monotonic())

        with ThreadPoolExecutor(readers) as pool:
            list(pool.map(read, range(readers)))
        assert max(ends) - min(ends) < readers * wait_s / 2


def test_a_running_series_is_the_same_file_at_stat_and_at_open(mount, client, run):
    series, path = chunkcast.Series.create(client, run, shape=(2,)), mount / f"{run}.h5"
    numbers = iter(range(100_000))

    def is_the_same():
        before = path.stat().st_ino
        with series.writer() as writer:
            writer.put(next(numbers), b"ab")
        with open(path) as file:
            return os.fstat(file.fileno()).st_ino == before

    # That holds only if the two come within a moment.
    await_truth(is_the_same)


def test_a_series_of_many_raw_packs_opens_without_a_survey(cluster, client, run):
    frames = 10_001
    series = chunkcast.Series.create(client, run, shape=(2,), block_frames=1)
    with series.writer() as writer:
        writer.put_block(0, np.full((frames, 2), 7, "uint8"))
    series.end(frames)
    with mounted(cluster) as mount, h5py.File(mount / f"{run}.h5") as file:
        assert file[DATA][frames // 2].tolist() == [7, 7]
        # The page cache is only for a series that is known to be whole, and would read ahead.
        assert mount.metric("fetched_bytes") == 2


def test_the_metadata_of_series_takes_bounded_memory(cluster, client, run):
    # Each takes 16 MiB once it is parsed.
    metadata = {"positions": [[0]] * 100_000}
    for number in range(64):
        chunkcast.Series.create(client, f"{run}/{number}", shape=(2,), metadata=metadata)
    with mounted(cluster) as mount:
        for number in range(64):
            (mount / f"{run}/{number}.h5").stat()
        status = Path(f"/proc/{mount.process.pid}/status")
        # The allocator gives free memory back in its own time.
        await_truth(lambda: int(re.search(r"RssAnon:\s+(\d+)", status.read_text())[1]) < 700 << 10)


def test_the_guides_example_runs(cluster, tmp_path):
    guide = (Path(__file__).parents[2] / "docs/guide/mount.md").read_text()
    example = re.search(r"```sh\n(.*?)```", guide, re.S)[1]
    path = {"PATH": f"{Path(cluster.binary).parent}:{os.environ['PATH']}"}
    try:
        line = ["bash", "-ec", example]
        said = subprocess.check_output(line, cwd=tmp_path, env=cluster.env | path, text=True)
    finally:
        subprocess.run(["fusermount3", "-uzq", tmp_path / "data"])
    assert all(it in said for it in re.findall(r"  # (.*)", example))
