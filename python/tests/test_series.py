"""Series: blocks of frames in, arrays and HDF5 out."""

import json
import pickle
import signal
import subprocess
import sys
import threading
import time
from collections import Counter

import dask.array
import h5py
import hdf5plugin
import numpy as np
import pytest

import chunkcast
from chunkcast import Series, hdf5
from chunkcast.array import open_array


def pixels(*shape: int) -> np.ndarray:
    return np.random.default_rng(1).integers(0, 50, shape, np.uint16)


def test_each_frame_of_a_block_has_its_own_answer(client, run) -> None:
    frames = pixels(3000, 4, 8)
    series = Series.create(client, run, shape=(4, 8), dtype=np.uint16)
    with series.writer() as writer:
        writer.put_block(0, frames[::2], step=2)
    assert (series.get(2), series.read([1, 0])) == (
        frames[2].tobytes(),
        [None, frames[0].tobytes()],
    )
    with pytest.raises(chunkcast.NotFound, match="has no frame 1"):
        series.get(1)

    rival = frames.copy()
    rival[[10, 2000]] += 1
    with pytest.raises(chunkcast.WriteFailed) as raised, series.writer() as writer:
        writer.put_block(0, rival)
    failed = [(frame.number, frame.data, type(frame.error)) for frame in raised.value.frames]
    assert failed == [(n, rival[n].tobytes(), chunkcast.Conflict) for n in (10, 2000)]
    assert writer.progress == chunkcast.Progress(2998, 0, 0, 0)
    assert np.array_equal(series.array(), frames)


def test_a_series_of_modules_opens_and_exports_with_no_shape_given(client, run, tmp_path) -> None:
    frames, metadata = pixels(20, 2, 4, 8), {"energy": np.float64(12.398419843320026)}
    series = Series.create(client, run, shape=(4, 8), dtype="<u2", modules=2, metadata=metadata)
    with series.writer() as writer:
        writer.put_block(0, frames[:, 0])
        writer.put_block(0, frames[:18, 1], module=1)
    follower = series.follow(16)
    assert [next(follower).number, next(follower).number, follower.poll()] == [16, 17, None]
    series.end(20)
    assert (series.newest(), series.missing(), series.missing(module=0)) == (
        17,
        [range(18, 20)],
        [],
    )

    array = pickle.loads(pickle.dumps(Series(client, run).array()))
    with pytest.raises(chunkcast.MissingFrames):
        array[18]
    assert series.array(missing="fill")[18, :, 0, 0].tolist() == [frames[18, 0, 0, 0], 65535]
    with pytest.raises(chunkcast.MissingFrames, match="lacks 2 frames"):
        hdf5.export(client, run, tmp_path / "a.h5")
    marked = hdf5.export(client, run, tmp_path / "a.h5", frames=range(10, 22), missing="mark")
    assert marked == hdf5.Exported(8, [range(18, 22)], 10)

    with series.writer() as writer:
        writer.put_block(18, frames[18:, 1], module=1)
    assert list(follower) == [(n, [part.tobytes() for part in frames[n]]) for n in (18, 19)]
    for key in np.s_[-1], np.s_[::-3, 1], np.s_[..., 2], np.s_[[3, 1], [0, 1]], np.s_[5:5]:
        assert np.array_equal(array[key], frames[key])
    assert dask.array.from_array(array).sum().compute() == frames.sum()
    assert np.array_equal(open_array(client, run)[:], frames)
    assert hdf5.export(client, run, tmp_path / "b.h5").frames == 20
    with h5py.File(tmp_path / "b.h5") as file:
        assert np.array_equal(file["entry/data/data"], frames)
        assert json.loads(file["entry/metadata/data"][()]) == metadata
        assert list(file["entry/data"].attrs["axes"]) == ["frame_number", ".", ".", "."]


def test_compressed_frames_are_exported_as_they_are(client, run, tmp_path) -> None:
    frames = pixels(5, 64, 64)
    series = Series.create(client, run, shape=(64, 64), dtype="uint16", codec="bslz4")
    with h5py.File(tmp_path / "in.h5", "w") as file, series.writer() as writer:
        codec = hdf5plugin.Bitshuffle(cname="lz4")
        data = file.create_dataset("data", data=frames, chunks=(1, 64, 64), **codec)
        for number in range(5):
            writer.put(number, data.id.read_direct_chunk((number, 0, 0))[1])
    assert np.array_equal(series.array(), frames)
    hdf5.export(client, run, tmp_path / "out.h5")
    with h5py.File(tmp_path / "out.h5") as file:
        assert np.array_equal(file["entry/data/data"], frames)


def test_what_does_not_fit_the_description_is_refused(client, run) -> None:
    for options in {"dtype": ">u2"}, {"modules": -1}, {"metadata": {"x": object()}}:
        with pytest.raises(chunkcast.BadInput):
            Series.create(client, run, **options)
    series = Series.create(client, run, shape=(4, 8), dtype="uint16")
    with series.writer() as writer:
        for frame in pixels(8, 4), pixels(4, 8).astype(np.int16), b"short":
            with pytest.raises(chunkcast.BadInput):
                writer.put(0, frame)
        for first, step in (-1, 1), (10**15 - 1, 1), (0, 0):
            with pytest.raises(chunkcast.BadInput):
                writer.put_block(first, pixels(2, 4, 8), step=step)
    assert series.newest() is None


def test_a_writer_outlasts_a_lost_majority_or_hands_its_frames_back(own_cluster) -> None:
    frames = pixels(100, 4, 8)
    series = Series.create(own_cluster.connect(host="writer:0"), "run", shape=(4, 8), dtype="<u2")
    own_cluster.dev("fault", "partition", "writer:0")
    writer = series.writer()
    writer.put_block(0, frames)
    assert [frame.data for frame in writer.abandon()] == [frame.tobytes() for frame in frames]

    healing = threading.Timer(4, own_cluster.dev, ["heal"])
    healing.start()
    with series.writer() as writer:
        writer.put_block(0, frames)
    healing.join()
    assert np.array_equal(series.array(), frames)


def test_frames_that_run_out_of_time_in_a_minority_say_no_majority(own_cluster) -> None:
    client = own_cluster.connect(host="writer:0", timeout=3)
    of_series, of_chunks = Series.create(client, "run").writer(), client.writer()
    own_cluster.dev("fault", "partition", "leader,server:5,writer:0")
    time.sleep(3)
    for number in range(50):
        of_series.put(number, b"frame")
        of_chunks.put(f"chunks/{number}", b"frame")
        time.sleep(0.02)
    for writer in of_series, of_chunks:
        with pytest.raises(chunkcast.WriteFailed) as failure:
            writer.close()
        errors = Counter(type(frame.error) for frame in failure.value.frames)
        assert errors == {chunkcast.NoMajority: 50}


def test_frames_that_are_put_again_in_a_minority_say_no_majority(own_cluster) -> None:
    writer = Series.create(own_cluster.connect(host="writer:0", timeout=5), "run").writer()
    for number in range(50):
        writer.put(number, b"frame")
    writer.flush()
    own_cluster.dev("fault", "partition", "writer:0")
    time.sleep(3)
    for number in range(50):
        writer.put(number, b"frame")
        time.sleep(0.02)
    with pytest.raises(chunkcast.WriteFailed) as failure:
        writer.close()
    errors = Counter(type(frame.error) for frame in failure.value.frames)
    assert errors == {chunkcast.NoMajority: 50}


def test_a_writer_in_a_minority_says_so_though_it_is_paused_beyond_its_timeout(own_cluster) -> None:
    program = """import sys, time, chunkcast
client = chunkcast.Client(host="writer:0", timeout=3)
of_series, of_chunks = chunkcast.Series.create(client, "run").writer(), client.writer()
print(flush=True)
sys.stdin.readline()
for number in range(50):
    of_series.put(number % 40, b"frame")  # A frame that comes again waits for its first pack.
    of_chunks.put(f"chunks/{number}", b"frame")
    time.sleep(0.02)
time.sleep(0.5)
print(flush=True)
for writer in of_series, of_chunks:
    try:
        writer.close()
    except chunkcast.WriteFailed as failure:
        print(*(type(frame.error).__name__ for frame in failure.frames))"""
    line, pipe = [sys.executable, "-I", "-c", program], subprocess.PIPE
    with subprocess.Popen(line, env=own_cluster.env, stdin=pipe, stdout=pipe, text=True) as child:
        child.stdout.readline()
        own_cluster.dev("fault", "partition", "leader,server:5,writer:0")
        time.sleep(3)
        print(file=child.stdin, flush=True)
        child.stdout.readline()
        child.send_signal(signal.SIGSTOP)
        time.sleep(3)
        child.send_signal(signal.SIGCONT)
        assert Counter(child.stdout.read().split()) == {"NoMajority": 100}


def test_the_exit_waits_for_a_writer_that_was_not_closed(cluster, client, run) -> None:
    program = f"""import chunkcast
writer = chunkcast.Series.create(chunkcast.Client(timeout=60), "{run}").writer()
writer.put(7, b"frame")"""
    subprocess.run([sys.executable, "-I", "-c", program], env=cluster.env, check=True)
    assert Series(client, run).get(7) == b"frame"
