"""Batched reads, arrays, the fsspec driver, and clients in other processes."""

import multiprocessing
import os
import pickle

import dask.array
import fsspec
import h5py
import numpy as np
import pytest
import xarray

import chunkcast
from chunkcast.array import open_array

FRAMES = np.random.default_rng(1).integers(0, 60_000, (1001, 4, 8), "<u2")
FORM = {"shape": FRAMES.shape[1:], "dtype": FRAMES.dtype}


@pytest.fixture
def fs(client):
    return fsspec.filesystem("chunkcast", client=client)


def put_frames(client: chunkcast.Client, run: str) -> list[str]:
    ids = [f"{run}/{index}" for index in range(len(FRAMES))]
    with client.writer() as writer:
        for id, frame in zip(ids, FRAMES, strict=True):
            writer.put(id, frame)
    return ids


def test_a_batch_keeps_its_order_and_tells_absence_from_failure(client, run):
    ids = put_frames(client, run)
    assert client.get_many([*ids, f"{run}/x"]) == [*(it.tobytes() for it in FRAMES), None]
    first = next(client.list(f"{run}/"))
    wanted = [FRAMES[0].tobytes()[3:8], FRAMES[9].tobytes()[60:]]
    assert client.get_many([first, ids[9]], [(3, 5), (60, None)]) == wanted
    assert client.get_many([]) == client.get_many_into([], bytearray()) == []
    client.retire(run)
    with pytest.raises(chunkcast.Retired):
        client.get_many(ids)


def test_reads_fill_a_buffer_and_nothing_beside_it(client, run):
    ids, frames = put_frames(client, run), np.zeros_like(FRAMES)
    assert client.get_many_into([*ids[1:5], f"{run}/x", *ids[6:-1]], frames[1:-1]) == [4]
    expected = FRAMES.copy()
    expected[[0, 5, -1]] = 0
    assert np.array_equal(frames, expected)
    buffer = bytearray(b"-" * 10)
    assert client.get_into(ids[0], memoryview(buffer)[1:], 60) == 4
    assert buffer == b"-" + FRAMES[0].tobytes()[60:] + b"-----"
    for wrong in [bytes(128), frames[:4:2], bytearray(127), bytearray(126), bytearray(130)]:
        with pytest.raises(chunkcast.BadInput):
            client.get_many_into(ids[:2], wrong)
    with pytest.raises(TypeError):
        client.get_into(ids[0], np.empty(8, object))


def test_a_file_in_parts_is_read_in_a_batch_and_into_a_buffer(client, run):
    data = os.urandom((64 << 20) + 5)
    client.put(f"{run}/movie", data)
    buffer = bytearray(len(data))
    assert client.get_many_into([f"{run}/movie"], buffer) == [] and buffer == data
    assert client.get_many([f"{run}/movie"]) == [data]


def test_runs_are_listed_with_their_sizes(client, run):
    for id in ["a/0", "a/b/0", "c/0", "file"]:
        client.put(f"{run}/{id}", b"12345")
    runs = [(it.name, it.chunks, it.bytes) for it in client.runs(run)]
    assert runs == [(f"{run}/a", 2, 10), (f"{run}/c", 1, 5)]
    assert run in [it.name for it in client.runs()]


@pytest.mark.parametrize("kind", ["chunks", "series"])
def test_dask_and_xarray_read_many_small_frames_in_one_task(client, run, kind):
    if kind == "series":
        with chunkcast.Series.create(client, run, **FORM).writer() as writer:
            writer.put_block(0, FRAMES)
    else:
        put_frames(client, run)
    frames = open_array(client, run, frames=range(3, 1001), **(FORM if kind == "chunks" else {}))
    frames = pickle.loads(pickle.dumps(frames))
    lazy = dask.array.from_zarr(frames)
    assert lazy.npartitions < 20 and np.array_equal(lazy.compute(), FRAMES[3:])
    assert np.array_equal(xarray.open_zarr(frames.store, consolidated=False)["data"], FRAMES[3:])
    for key in [7, np.s_[5:900:7, 1], np.s_[..., 2], ([5, 1], [0, 3], [2, 2]), [900, 2]]:
        assert np.array_equal(frames[key], FRAMES[3:][key])


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_clients_and_arrays_go_on_in_a_forked_child(client, run):
    put_frames(client, run)
    frames = open_array(client, run, **FORM)

    def child(index: int) -> None:
        client.put(f"{run}/copy/{index}", frames[index])

    fork = multiprocessing.get_context("fork")
    children = [fork.Process(target=child, args=[index], daemon=True) for index in range(4)]
    for step in (fork.Process.start, fork.Process.join):
        list(map(step, children))
    assert np.array_equal(open_array(client, f"{run}/copy", **FORM)[:], FRAMES[:4])


def test_the_clients_of_a_process_share_a_connection(cluster, client, run):
    client.put(f"{run}/0", b"x")
    threads = len(os.listdir("/proc/self/task"))
    others = [pickle.loads(pickle.dumps(client)) for _ in range(50)]
    others += [cluster.connect(timeout=60 + index) for index in range(50)]
    others.pop().close()
    assert all(other.get(f"{run}/0") == b"x" for other in others)
    assert len(os.listdir("/proc/self/task")) < threads + 20


def test_a_new_key_under_the_old_name_gets_a_new_connection(cluster, run, tmp_path):
    key, clients = tmp_path / "key", []
    key.touch(0o600)
    for role in ["writer", "reader"]:
        key.write_bytes((cluster.folder / f"keys/{role}.key").read_bytes())
        clients.append(cluster.connect(key=key))
    clients[0].put(f"{run}/0", b"")
    with pytest.raises(chunkcast.Denied):
        clients[1].put(f"{run}/1", b"")


def test_the_file_system_lists_reads_and_writes_once(fs, run):
    files = {f"{run}/{name}": name.encode() * 5 for name in ["a/0", "a/b/1", "a.txt", "z"]}
    fs.pipe(files)
    assert sorted(fs.ls(run, detail=False)) == [f"{run}/{it}" for it in ["a", "a.txt", "z"]]
    assert fs.cat(run, recursive=True) == files and fs.glob(f"{run}/*.txt") == [f"{run}/a.txt"]
    assert fs.cat_ranges([f"{run}/a.txt"] * 2, [1, -3], [4, None]) == [b".tx", b"txt"]
    assert fs.isdir(f"{run}/a") and not fs.exists(f"{run}/a.") and fs.size(f"{run}/z") == 5
    for error, call in [
        (FileNotFoundError, lambda: fs.cat([f"{run}/z", f"{run}/y"])),
        (FileExistsError, lambda: fs.pipe(f"{run}/z", b"other")),
        (PermissionError, lambda: fs.rm(f"{run}/z")),
    ]:
        with pytest.raises(error):
            call()


@pytest.mark.filterwarnings("ignore:.*NOT stored")
def test_a_write_that_is_broken_off_leaves_its_name_free(fs, run):
    with pytest.raises(ZeroDivisionError), fs.open(f"{run}/half", "wb") as file:
        file.write(b"half")
        file.write(bytes(1 // 0))
    with pytest.raises(ZeroDivisionError), fs.transaction:
        fs.pipe(f"{run}/whole", b"whole")
        fs.pipe(f"{run}/next", bytes(1 // 0))
    with (
        pytest.raises(ZeroDivisionError),
        fsspec.open(f"chunkcast://{run}/text", "w", client=fs.client) as file,
    ):
        file.write("half")
        file.write(str(1 // 0))
    assert not fs.exists(run)


@pytest.mark.filterwarnings("ignore:.*NOT stored")
def test_a_transaction_stores_no_half_of_a_file(fs, run):
    with pytest.raises(chunkcast.BadInput, match="still open"), fs.transaction:
        fs.pipe(f"{run}/whole", b"whole")
        unclosed = fs.open(f"{run}/unclosed", "w")
        unclosed.write("in a buffer")
    unclosed.close()
    assert not fs.exists(run)
    with fs.transaction:
        fs.pipe(f"{run}/whole", b"whole")
        for mode, half in [("wb", b"half"), ("w+b", b"half"), ("w", "half")]:
            with pytest.raises(ZeroDivisionError), fs.open(f"{run}/{mode}", mode) as file:
                file.write(half)
                file.write(half * (1 // 0))
    assert fs.ls(run, detail=False) == [f"{run}/whole"]


def test_a_failure_is_never_taken_for_an_absent_file(fs, run):
    fs.pipe(f"{run}/0", b"")
    fs.client.retire(run)
    for call in [fs.exists, fs.isfile, lambda it: fs.cat([it], on_error="omit")]:
        with pytest.raises(chunkcast.Retired):
            call(f"{run}/0")


def test_h5py_writes_and_reads_with_no_gateway(fs, run):
    large = np.arange(1_000_000)
    with fs.transaction, fs.open(f"{run}/a.h5", "w+b") as file, h5py.File(file, "w") as h5:
        h5.create_dataset("frames", data=FRAMES, chunks=(1, 4, 8), compression="gzip")
        h5["large"] = large
    with fs.open(f"chunkcast://{run}/a.h5") as file, h5py.File(file) as h5:
        assert np.array_equal(h5["frames"][::7], FRAMES[::7])
        assert np.array_equal(h5["large"][5:], large[5:])


def test_xarray_writes_and_reads_zarr_with_no_gateway(cluster, run, monkeypatch):
    monkeypatch.setenv("CHUNKCAST_CLUSTER", str(cluster.file))
    counts = (["frame", "y", "x"], FRAMES, {"units": "photons"})
    data = xarray.Dataset({"counts": counts}, attrs={"title": "scan"}).chunk(frame=100)
    with fsspec.filesystem("chunkcast").transaction:
        data.to_zarr(f"chunkcast://{run}/scan.zarr", consolidated=False)
    assert xarray.open_zarr(f"chunkcast://{run}/scan.zarr", consolidated=False).identical(data)
