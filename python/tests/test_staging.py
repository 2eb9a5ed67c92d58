"""Local folders that are stored as one whole, and races between such uploads."""

import multiprocessing
import os
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import fsspec
import numpy as np
import pytest
import zarr

import chunkcast
from chunkcast import _storing
from chunkcast._storing import LocalFile


@pytest.fixture
def fs(client):
    return fsspec.filesystem("chunkcast", client=client)


def names(client, run):
    return [it.id.removeprefix(f"{run}/") for it in client.list(f"{run}/")]


def test_what_any_process_writes_there_is_stored_and_the_folder_goes(client, fs, run, tmp_path):
    (tmp_path / "raw").write_bytes(b"linked")
    pool = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
    with pool, client.staging(run, dir=tmp_path) as folder:
        array = zarr.create_array(folder / "a.zarr", shape=2, chunks=(1,), dtype="u1")
        pool.submit(array.__setitem__, 1, 7).result()
        (folder / "link").symlink_to(tmp_path / "raw")
        assert names(client, run) == []
    assert names(client, run) == ["a.zarr/c/1", "a.zarr/zarr.json", "link"]
    assert zarr.open_array(fs.get_mapper(f"{run}/a.zarr"))[:].tolist() == [0, 7]
    assert client.get(f"{run}/link") == b"linked" and not folder.exists()


def test_an_exception_stores_nothing(client, run):
    with pytest.raises(KeyboardInterrupt), client.staging(run) as folder:
        (folder / "whole").write_bytes(b"x")
        raise KeyboardInterrupt
    assert names(client, run) == [] and not folder.exists()


@pytest.mark.parametrize("name", ["", "a/", "a/../b", "a" * 300])
def test_a_bad_run_is_refused_before_the_work(client, name):
    with pytest.raises(chunkcast.BadInput):
        client.staging(name).__enter__()


@pytest.mark.parametrize("fault", ["open", "late", "pipe", "taken", "long name"])
def test_a_refused_folder_stores_nothing_and_is_kept(client, run, tmp_path, monkeypatch, fault):
    client.put(f"{run}/taken", b"old")
    measure = LocalFile.measure
    with (
        pytest.warns(RuntimeWarning, match="NOT stored"),
        pytest.raises(chunkcast.Conflict if fault == "taken" else chunkcast.BadInput),
        open(tmp_path / "open", "wb"),
        client.staging(run, dir=tmp_path) as folder,
    ):
        (folder / "good").write_bytes(b"x")
        if fault == "open":
            (folder / "open").hardlink_to(tmp_path / "open")
        elif fault == "late":
            monkeypatch.setattr(LocalFile, "measure", lambda it: measure(it) or late.touch())
            late = folder / "late"
        elif fault == "pipe":
            os.mkfifo(folder / "pipe")
        else:
            (folder / ("taken" if fault == "taken" else "x" * 250)).write_bytes(b"new")
    assert names(client, run) == ["taken"] and (folder / "good").read_bytes() == b"x"


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_an_upload_that_fails_midway_shows_no_array_and_can_be_repeated(
    client, fs, run, tmp_path, monkeypatch, zarr_format
):
    store = LocalFile.store

    def fail_at_one_chunk(file):
        if file.id.endswith("/2"):
            raise chunkcast.Unavailable("the servers are away")
        store(file)

    with (
        monkeypatch.context() as patch,
        pytest.warns(RuntimeWarning, match="upload_folder"),
        pytest.raises(chunkcast.Unavailable),
        client.staging(run, dir=tmp_path) as folder,
    ):
        patch.setattr(LocalFile, "store", fail_at_one_chunk)
        zarr.create_array(folder, data=np.arange(1, 5), chunks=(1,), zarr_format=zarr_format)
    assert not {"zarr.json", ".zarray"} & set(names(client, run))
    client.upload_folder(run, folder)
    assert zarr.open_array(fs.get_mapper(run))[:].tolist() == [1, 2, 3, 4]


def test_a_stored_folder_can_be_uploaded_again_after_a_seal(cluster, client, run, tmp_path):
    zarr.create_array(tmp_path, data=np.arange(1, 5), chunks=(1,))
    client.upload_folder(run, tmp_path)
    cluster.command("seal", run)
    client.upload_folder(run, tmp_path)


def test_a_new_array_takes_in_no_stored_chunk_that_it_lacks(client, run, tmp_path):
    zarr.create_array(tmp_path / "first", data=np.array([1, 0]), chunks=(1,))
    zarr.create_array(tmp_path / "second", data=np.array([0, 2]), chunks=(1,))
    client.upload_folder(run, tmp_path / "first")
    with pytest.raises(chunkcast.Conflict):
        client.upload_folder(run, tmp_path / "second")
    assert names(client, run) == ["c/0", "zarr.json"]


def test_a_childs_exit_leaves_the_folder_to_its_parent(client, run):
    staging = client.staging(run)
    with staging as folder:
        (folder / "a").write_bytes(b"x")
        fork = multiprocessing.get_context("fork")
        (child := fork.Process(target=staging.__exit__, args=(EOFError, EOFError(), None))).start()
        child.join()
    assert names(client, run) == ["a"]


def test_a_retired_file_with_no_run_holds_up_no_later_block(cluster, fs, run):
    with fs.transaction:
        fs.pipe(run, b"x")
    cluster.command("retire", "--chunk", run, "--yes")
    with fs.transaction:
        fs.pipe(f"{run}-next", b"x")


def test_an_archived_run_gives_its_files_back_without_its_claims(cluster, client, run, tmp_path):
    with client.staging(run) as folder:
        (folder / "a").write_bytes(b"x")
    cluster.command("archive", run, tmp_path)
    cluster.command("archived", "unpack", run, tmp_path, tmp_path / "out")
    assert [it.name for it in (tmp_path / "out").rglob("*") if it.is_file()] == ["a"]


@pytest.fixture
def race(client, monkeypatch):
    """Runs two writers, neither of which stores a file until both have found its name free."""
    compare, passed, both = LocalFile.compare, threading.local(), threading.Barrier(2, timeout=60)

    def compare_and_wait(file):
        compare(file)
        if file.id.endswith(passed.name):
            both.wait()

    def race(last, write, *contents):
        def attempt(content):
            passed.name = last
            try:
                return write(content) or content
            except (chunkcast.Conflict, FileExistsError):
                return None

        with monkeypatch.context() as patch, ThreadPoolExecutor(2) as pool:
            patch.setattr(LocalFile, "compare", compare_and_wait)
            patch.setattr("chunkcast._storing._THREADS", 1)
            return [it for it in pool.map(attempt, contents) if it]

    return race


@contextmanager
def transaction(client, run):
    with (fs := fsspec.filesystem("chunkcast", client=client)).transaction:
        yield fs.get_mapper(run)


@pytest.mark.filterwarnings("ignore:.*NOT stored")
@pytest.mark.parametrize("kind", ["staging", "transaction"])
@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("rivals", [([1, 0], [0, 2]), ([1, 1, 0], [0, 2, 2])], ids=str)
def test_of_two_that_make_one_array_one_stores_nothing(
    client, fs, run, race, tmp_path, kind, zarr_format, rivals
):
    def write(values):
        staging = client.staging(run, dir=tmp_path)
        with staging if kind == "staging" else transaction(client, run) as place:
            zarr.create_array(place, data=np.array(values), chunks=(1,), zarr_format=zarr_format)

    winners = race(("zarr.json", ".zarray"), write, *rivals)
    assert winners == [zarr.open_array(fs.get_mapper(run))[:].tolist()]


@pytest.mark.parametrize("rivals", [([1, 0, 5], [0, 2, 5]), ([1, 1, 5], [2, 2, 5])], ids=str)
def test_of_two_that_fill_one_array_one_stores_nothing(client, fs, run, race, rivals):
    def fill(values):
        with transaction(client, run) as place:
            zarr.open_array(place)[:] = values

    with transaction(client, run) as place:
        zarr.create_array(place, shape=3, chunks=(1,), dtype="u1")
    assert race("c/2", fill, *rivals) == [zarr.open_array(fs.get_mapper(run))[:].tolist()]


def test_two_that_fill_their_own_regions_are_both_stored(client, fs, run, race):
    def fill(value):
        with transaction(client, run) as place:
            zarr.open_array(place)[value - 1] = value

    with transaction(client, run) as place:
        zarr.create_array(place, shape=2, chunks=(1,), dtype="u1")
    assert race(("c/0", "c/1"), fill, 1, 2) == [1, 2]
    assert zarr.open_array(fs.get_mapper(run))[:].tolist() == [1, 2]


def test_of_two_folders_with_one_name_in_common_one_stores_nothing(client, run, race, tmp_path):
    def write(who):
        for path in Path(tmp_path, who, who, "data"), Path(tmp_path, who, "z/master"):
            path.parent.mkdir(parents=True)
            path.write_text(who)
        client.upload_folder(run, tmp_path / who)

    (winner,) = race("master", write, "a", "b")
    assert names(client, run) == [f"{winner}/data", "z/master"]


@pytest.mark.parametrize("step", ["_read_back", "_send"])
def test_no_transfer_begins_after_another_has_failed(tmp_path, step):
    """In an outage each would take a timeout of its own. These files have no client to ask."""
    begun, raised = threading.Barrier(2, timeout=20), []

    def work(fails):
        begun.wait()
        if fails:
            raise chunkcast.Transient("an outage")
        while not _storing._team.errors:
            time.sleep(0.01)
        try:
            getattr(_storing.LocalFile(None, "run/0", tmp_path), step)()
        except Exception as error:
            raised.append(type(error))

    with pytest.raises(chunkcast.Transient):
        _storing.in_threads(work, [True, False])
    assert raised == [chunkcast.Closed]
