"""A Zarr array is one value, whatever its name, its route, and the fate of its block."""

import os
import pickle
from contextlib import contextmanager, nullcontext

import fsspec
import numpy as np
import pytest
import xarray
import zarr

import chunkcast
from chunkcast._storing import LocalFile
from chunkcast.array import open_array

pytestmark = pytest.mark.filterwarnings("ignore:.*NOT stored", "ignore:Consolidated")


@pytest.fixture
def fs(cluster, monkeypatch):
    monkeypatch.setenv("CHUNKCAST_CLUSTER", str(cluster.file))
    monkeypatch.setitem(fsspec.config.conf, "chunkcast", {"timeout": 60})
    return fsspec.filesystem("chunkcast")


def make(place, values, **options):
    return zarr.create_array(place, data=np.array(values), chunks=(1,), **options)


def read(id):
    return zarr.open_array(f"chunkcast://{id}", mode="r")[:].tolist()


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("values", [[1, 0, 0], [1, 7, 0], [0, 2, 0], [0, 0, 0]], ids=str)
@pytest.mark.parametrize("route", ["folder", "put", "copy", "put after a read", "overwrite"])
def test_an_array_over_a_stored_one_is_the_same_or_is_refused(
    fs, client, run, tmp_path, route, values, zarr_format
):
    for name, content in ("a", [1, 0, 0]), ("b", values):
        make(tmp_path / name, content, zarr_format=zarr_format)
    client.upload_folder(run, tmp_path)
    refusal = pytest.raises((chunkcast.Conflict, FileExistsError, PermissionError))
    with nullcontext() if values == [1, 0, 0] else refusal:
        if route == "folder":
            client.upload_folder(f"{run}/a", tmp_path / "b")
        elif route == "copy":
            fs.copy(f"{run}/b/", f"{run}/a", recursive=True)
        elif route == "overwrite":
            with fs.transaction:
                make(f"chunkcast://{run}/a", values, zarr_format=zarr_format, overwrite=True)
        else:
            with nullcontext() if route == "put" else fs.transaction:
                read(f"{run}/a")
                fs.put(f"{tmp_path}/b/", f"{run}/a", recursive=True)
    assert read(f"{run}/a") == [1, 0, 0]


def test_the_same_array_is_no_conflict_if_its_rival_ends_meanwhile(
    client, run, tmp_path, monkeypatch
):
    def let_the_rival_end(file):
        if file.id.endswith("zarr.json"):
            monkeypatch.setattr(LocalFile, "compare", compare)
            client.upload_folder(run, tmp_path)
        compare(file)

    make(tmp_path, [1, 2])
    compare, paths = LocalFile.compare, sorted(tmp_path.iterdir())
    monkeypatch.setattr(LocalFile, "compare", let_the_rival_end)
    monkeypatch.setattr("chunkcast._storing._THREADS", 1)
    iterdir = type(tmp_path).iterdir
    monkeypatch.setattr(
        type(tmp_path), "iterdir", lambda it: paths if it == tmp_path else iterdir(it)
    )
    client.upload_folder(run, tmp_path)


def test_a_transaction_fills_a_region(fs, run):
    scan, url = xarray.Dataset({"counts": ("frame", [1, 2])}).chunk(frame=1), f"chunkcast://{run}"
    with fs.transaction:
        scan.to_zarr(url, compute=False)
    for frames in slice(0, 1), slice(1, 2):
        with fs.transaction:
            scan.isel(frame=frames).to_zarr(url, region={"frame": frames})
    assert xarray.open_zarr(url).identical(scan)


def test_no_route_stores_metadata_alone(fs, run, tmp_path):
    make(tmp_path, [1])
    with pytest.raises(chunkcast.BadInput, match="client.staging"):
        fs.put_file(str(tmp_path / "zarr.json"), f"{run}/zarr.json")
    with pytest.raises(chunkcast.BadInput, match="client.staging"):
        fs.open(f"{run}/.zarray", "w")
    assert not fs.exists(run)


@pytest.mark.parametrize("name", ["counts[ph]", "count??", "*"])
def test_a_name_is_no_pattern(fs, run, name):
    with fs.transaction:
        make(f"chunkcast://{run}/countsp", [5, 5])
        array = make(fs.get_mapper(f"{run}/{name}"), [9, 3], overwrite=True)
        array[0] = 0
    assert (read(f"{run}/{name}"), read(f"{run}/countsp")) == ([0, 3], [5, 5])
    mapper = fs.get_mapper(f"{run}/{name}")
    assert mapper["c/1"] == fs.cat_file(f"{run}/{name}/c/1") and mapper.get("c/0") is None
    fs.copy(f"{run}/{name}", f"{run}-copy", recursive=True)
    assert read(f"{run}-copy") == [0, 3]
    with pytest.raises(PermissionError):
        array[1] = 0


@pytest.mark.parametrize("is_pickled", [False, True])
@pytest.mark.parametrize("route", ["url", "mapper", "older mapper", "another's mapper"])
def test_an_array_of_a_failed_block_cannot_be_read(fs, run, route, is_pickled):
    older = (fs if route == "older mapper" else fsspec.filesystem("chunkcast")).get_mapper(run)
    with pytest.raises(EOFError), fs.transaction:
        array = make(
            {"url": f"chunkcast://{run}", "mapper": fs.get_mapper(run)}.get(route, older), [1, 2]
        )
        early = pickle.dumps(array)
        raise EOFError
    for it in map(pickle.loads, [early, pickle.dumps(array)]) if is_pickled else [array]:
        with pytest.raises(chunkcast.Closed):
            it[:]
        with pytest.raises(chunkcast.Closed), fs.transaction:
            make(f"chunkcast://{run}", [0, 0])[:] = it[:]
    with fs.transaction:
        make(fs.get_mapper(run), [0, 0])[0] = 3
    assert read(run) == [3, 0]


@contextmanager
def unlistable(monkeypatch, folder, calls):
    """Root can list any folder."""

    def failing(plain):
        def call(path):
            if os.fspath(path) == str(folder) and plain.__name__ in calls:
                raise PermissionError(13, "Permission denied", path)
            return plain(path)

        return call

    with monkeypatch.context() as patch:
        for name in "scandir", "listdir":
            patch.setattr(os, name, failing(getattr(os, name)))
        yield


@pytest.mark.parametrize("maxdepth", [None, 4])
@pytest.mark.parametrize("calls", [["scandir", "listdir"], ["scandir"]], ids=["always", "at first"])
def test_put_leaves_out_no_folder_that_it_cannot_list(
    fs, run, tmp_path, monkeypatch, calls, maxdepth
):
    zarr.create_array(tmp_path, data=np.ones((2, 2)), chunks=(1, 2))
    with unlistable(monkeypatch, tmp_path / "c/1", calls), pytest.raises(OSError, match="c/1"):
        fs.put(str(tmp_path), run, recursive=True, maxdepth=maxdepth)
    assert not fs.exists(run)


def test_an_open_array_of_a_run_is_not_failed_by_a_later_gap(client, run):
    with client.writer() as writer:
        for number in range(100):
            writer.put(f"{run}/{number}", b"\1")
    store = open_array(client, run, shape=(1,), dtype="u1").store
    first = xarray.open_zarr(store, consolidated=False)["data"]
    client.put(f"{run}/101", b"\1")
    xarray.open_zarr(store, consolidated=False)
    assert first.sum() == 100
    client.put(f"{run}/100", b"\1")
    assert xarray.open_zarr(store, consolidated=False)["data"].sum() == 102


def test_a_late_frame_is_found_though_no_name_showed_its_padding(client, run):
    client.put(f"{run}/1000", b"\1")
    frames = open_array(client, run, shape=(1,), dtype="u1", missing="fill")
    client.put(f"{run}/007", b"\7")
    assert frames[7].tolist() == [7]


@pytest.mark.parametrize("route", ["put", "copy"])
def test_a_repeated_call_stores_no_array_within_itself(fs, client, run, tmp_path, route):
    make(tmp_path / "a", [1, 2, 3])
    client.upload_folder(f"{run}/source", tmp_path / "a")
    call, source = (fs.put, f"{tmp_path}/a") if route == "put" else (fs.copy, f"{run}/source")
    # What a failed call leaves.
    client.upload(f"{run}/scan/c/0", tmp_path / "a/c/0")
    with pytest.raises(chunkcast.BadInput, match="end both paths with a slash"):
        call(source, f"{run}/scan", recursive=True)
    call(f"{source}/", f"{run}/scan/", recursive=True)
    assert read(f"{run}/scan") == [1, 2, 3]
    fs.pipe(f"{run}/other/notes", b"x")
    call(source, f"{run}/other", recursive=True)
    assert read(f"{run}/other/{os.path.basename(source)}") == [1, 2, 3]
