"""Transactions beside threads and processes, and copies to and from local files."""

import contextvars
import multiprocessing
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import fsspec
import numpy as np
import pytest
import xarray
import zarr
from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper
from fsspec.implementations.dirfs import DirFileSystem

import chunkcast
from chunkcast._storing import LocalFile


@pytest.fixture
def fs(cluster, monkeypatch):
    monkeypatch.setenv("CHUNKCAST_CLUSTER", str(cluster.file))
    monkeypatch.setitem(fsspec.config.conf, "chunkcast", {"timeout": 60})
    return fsspec.filesystem("chunkcast")


@pytest.fixture
def url(run):
    return f"chunkcast://{run}/a.zarr"


def test_files_written_while_a_block_is_stored_are_stored(fs, run):
    has_begun, has_ended = threading.Event(), threading.Event()

    def monitor():
        saved = []
        while not has_ended.wait(0.002):
            saved.append(f"{run}/monitor/{len(saved):06}")
            fs.pipe(saved[-1], b"ring current")
            has_begun.set()
        return saved

    with ThreadPoolExecutor() as pool:
        try:
            with fs.transaction:
                fs.pipe(f"{run}/large", bytes(20 << 20))
                saved = pool.submit(monitor)
                assert has_begun.wait(60)
        finally:
            has_ended.set()
        assert saved.result() == fs.find(f"{run}/monitor")


def test_a_failed_block_spares_a_thread_that_had_its_own_file_system(fs, run):
    with ThreadPoolExecutor(1) as monitor:
        own = monitor.submit(fsspec.filesystem, "chunkcast").result()
        with pytest.raises(EOFError), fs.transaction:
            monitor.submit(own.pipe, f"{run}/during", b"x").result()
            raise EOFError
        monitor.submit(own.pipe, f"{run}/later", b"x").result()
    assert fs.find(run) == [f"{run}/during", f"{run}/later"]


def test_threads_of_a_failed_block_store_nothing(fs, run, url):
    has_failed = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        with pytest.raises(EOFError), fs.transaction:
            pool.submit(fs.pipe, f"{run}/0", b"x").result()
            late = pool.submit(lambda: has_failed.wait(60) and fs.pipe(f"{run}/1", b"x"))
            # As Zarr and Dask give it to their threads.
            context = contextvars.copy_context()
            raise EOFError
        has_failed.set()
        with pytest.raises(chunkcast.Closed):
            late.result()
        with pytest.raises(chunkcast.Closed):
            context.run(fs.pipe, f"{run}/2", b"x")
        with fs.transaction, pytest.raises(chunkcast.Closed):
            context.run(fs.pipe, f"{run}/3", b"x")
    assert fs.find(run) == []


def test_the_program_writes_on_after_a_failed_block(fs, run, url):
    with pytest.raises(EOFError), fs.transaction:
        zarr.create_array(url, data=np.array([9, 9]), chunks=(1,))
        raise EOFError
    with fs.transaction:
        zarr.create_array(url, shape=2, chunks=(1,), dtype=int)
    zarr.open_array(fs.get_mapper(url))[0] = 1
    fs.pipe(f"{run}/own", b"x")
    with ThreadPoolExecutor() as pool:
        with pytest.raises(chunkcast.Closed, match="new file system"):
            pool.submit(fs.pipe, f"{run}/0", b"refused").result()
        pool.submit(fsspec.filesystem("chunkcast").pipe, f"{run}/0", b"x").result()
    assert zarr.open_array(url)[:].tolist() == [1, 0] and fs.cat(f"{run}/0") == b"x"


def test_a_file_system_with_other_options_is_in_the_block_too(fs, cluster, run):
    with pytest.raises(EOFError), fs.transaction:
        for options in [{"rate_limit_mbit": 100}, {"key": cluster.folder / "keys/writer.key"}]:
            fsspec.filesystem("chunkcast", **options).pipe(f"{run}/0", b"x")
        raise EOFError
    assert fs.find(run) == []


def test_another_process_never_takes_a_draft_for_absent(fs, run, url):
    fs.pipe(f"{run}/stored", b"x")
    pool = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
    with pool, fs.transaction:
        array = zarr.create_array(url, data=np.array([100]))
        assert pool.submit(fs.cat_file, f"{run}/stored").result() == b"x"
        for call in [(np.array, array), (fs.ls, run), (fs.pipe, f"{run}/new", b"x")]:
            with pytest.raises(chunkcast.Closed):
                pool.submit(*call).result()


def test_an_array_that_is_made_again_has_no_old_chunk(fs, url):
    with fs.transaction:
        zarr.create_array(url, data=np.full((6, 1), 9), chunks=(1, 1))
        zarr.create_array(url, shape=(6, 1), chunks=(1, 1), dtype=int, overwrite=True)[0] = 1
    assert zarr.open_array(url)[:, 0].tolist() == [1, 0, 0, 0, 0, 0]


def test_a_refused_block_leaves_a_stored_array_as_it_was(fs, url):
    with fs.transaction:
        zarr.create_array(url, data=np.array([1, 0, 0, 4]), chunks=(1,))
    with pytest.raises(FileExistsError), fs.transaction:
        zarr.open_array(url)[:] = 7
    with pytest.raises(PermissionError), fs.transaction:
        zarr.create_array(url, data=np.array([1, 2, 0, 0]), chunks=(1,), overwrite=True)
    assert zarr.open_array(url)[:].tolist() == [1, 0, 0, 4]


def test_a_block_that_was_stored_in_part_can_be_repeated(fs, run, url):
    scan = xarray.Dataset({"counts": ("frame", np.arange(1, 9))}).chunk(frame=1)
    with pytest.raises(EOFError), fs.transaction:
        scan.to_zarr(url, consolidated=False)
        some = fs.cat(fs.find(f"{url}/counts/c")[:3])
        raise EOFError
    fs.pipe(some)
    with fs.transaction:
        scan.to_zarr(url, mode="w", consolidated=False)
    assert xarray.open_zarr(url, consolidated=False).identical(scan)


@pytest.mark.filterwarnings("ignore:.*NOT stored")
def test_a_failed_rewrite_keeps_the_draft_and_a_failed_append_fails_the_block(fs, run):
    def fail_in(mode):
        with fs.transaction:
            fs.pipe(f"{run}/{mode}", b"whole")
            with pytest.raises(EOFError), fs.open(f"{run}/{mode}", mode) as file:
                file.write(b"half")
                raise EOFError

    fail_in("wb")
    with pytest.raises(chunkcast.BadInput):
        fail_in("ab")
    assert fs.cat(run, recursive=True) == {f"{run}/wb": b"whole"}


def test_put_refuses_a_file_that_is_being_written(fs, run, tmp_path):
    class Grows(fsspec.Callback):
        def set_size(self, size):
            self.is_due = True

        def relative_update(self, inc=1):
            if self.is_due:
                self.is_due = not detector.write(b", and the rest")

    with open(tmp_path / "movie", "wb", buffering=0) as detector:
        detector.write(b"half")
        with pytest.raises(chunkcast.BadInput):
            fs.put_file(tmp_path / "movie", f"{run}/movie", callback=Grows())
    fs.put(str(tmp_path / "movie"), f"{run}/movie")
    assert fs.cat(f"{run}/movie") == b"half, and the rest"


def test_a_failed_get_leaves_the_old_file(fs, run, tmp_path):
    class Retires(fsspec.Callback):
        def set_size(self, size):
            fs.client.retire(run)

    fs.pipe(f"{run}/movie", b"new")
    (tmp_path / "movie").write_bytes(b"old")
    with pytest.raises(chunkcast.Retired):
        fs.get_file(f"{run}/movie", str(tmp_path / "movie"), callback=Retires())
    assert [it.read_bytes() for it in tmp_path.iterdir()] == [b"old"]


def test_a_failure_beside_drafts_is_not_taken_for_absence(fs, run):
    fs.pipe(f"{run}/old/0", b"x")
    fs.client.retire(f"{run}/old")
    with fs.transaction:
        fs.pipe(f"{run}/draft", b"y")
        assert fs.cat([f"{run}/draft", f"{run}/no"], on_error="omit") == {f"{run}/draft": b"y"}
        with pytest.raises(chunkcast.Retired):
            fs.cat([f"{run}/old/0"], on_error="omit")


def test_a_limited_key_sees_its_own_folder_and_no_other(fs, cluster, run):
    fs.pipe({f"{run}/own/0": b"x", f"{run}/other/0": b"x"})
    key = cluster.command("keys", "issue", "reader", "--name", run, "--prefix", f"{run}/own")
    limited = fsspec.filesystem("chunkcast", key=key.decode().strip())
    assert limited.isdir(f"{run}/own") and limited.glob(f"{run}/own/*") == [f"{run}/own/0"]
    for path in [f"{run}/other", f"{run}/other/0"]:
        with pytest.raises(chunkcast.Denied):
            limited.exists(path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a plain put reads no claims")
def test_a_block_that_loses_a_race_with_a_plain_put_stores_nothing(fs, client, run, monkeypatch):
    compare = LocalFile.compare

    def compare_and_meet_a_rival(file):
        compare(file)
        if file.id.endswith("zarr.json"):
            client.put(file.id, b"the rival's")

    monkeypatch.setattr(LocalFile, "compare", compare_and_meet_a_rival)
    with pytest.raises(FileExistsError), fs.transaction:
        fs.pipe({f"{run}/c/0": b"x", f"{run}/zarr.json": b"x"})
    assert not fs.exists(f"{run}/c/0")


@pytest.mark.parametrize("source", ["scan", "scan/", "latest", "latest/"])
def test_put_follows_links_to_folders_but_no_loop(fs, run, tmp_path, source):
    (tmp_path / "raw/deep").mkdir(parents=True)
    (tmp_path / "raw/deep/0").write_bytes(b"x")
    (tmp_path / "scan").mkdir()
    (tmp_path / "scan/frames").symlink_to(tmp_path / "raw")
    (tmp_path / "latest").symlink_to(tmp_path / "scan")
    fs.put(f"{tmp_path}/{source}", run, recursive=True)
    assert fs.find(run) == [f"{run}/frames/deep/0"]
    (tmp_path / "raw/loop").symlink_to(tmp_path / "scan")
    with pytest.raises(OSError, match="above it"):
        fs.put(f"{tmp_path}/{source}", f"{run}/again", recursive=True)


@pytest.mark.parametrize("options", [{}, {"consolidated": False}, {"zarr_format": 2}])
@pytest.mark.parametrize("route", ["url", "mapper", "store", "folder", "wrapper"])
def test_to_zarr_outside_a_block_is_refused_before_it_stores(fs, run, url, route, options):
    routes = {"url": str, "mapper": fs.get_mapper, "store": zarr.storage.FsspecStore.from_url}
    folder, _, name = url.rpartition("/")
    within = AsyncFileSystemWrapper(DirFileSystem(folder, fs), asynchronous=True)
    routes["folder"] = lambda _: zarr.storage.FsspecStore(within, path=name)
    routes["wrapper"] = lambda url: zarr.storage.WrapperStore(routes["store"](url))
    scan = xarray.Dataset({"counts": ("frame", [1, 2], {"units": "photons"})}).chunk(frame=1)
    with pytest.raises(chunkcast.BadInput, match="fs.transaction"):
        scan.to_zarr(routes[route](url), **options)
    assert fs.find(run) == []
    with fs.transaction:
        scan.to_zarr(routes[route](url), **options)
    assert xarray.open_zarr(url, **options).identical(scan)


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_zarr_makes_no_array_outside_a_block(fs, run, url, zarr_format):
    with pytest.raises(chunkcast.BadInput, match="client.staging"):
        zarr.create_array(url, data=np.array([1, 2]), zarr_format=zarr_format)
    with pytest.raises(chunkcast.BadInput, match="client.staging"):
        fs.pipe(f"{run}/counts/.zarray", b"{}")
    assert fs.find(run) == []


def test_other_ways_to_write_a_dataset_outside_a_block_leave_no_array(fs, run, url):
    scan = xarray.Dataset({"counts": ("frame", [1, 2])}).chunk(frame=1)
    with pytest.raises(chunkcast.BadInput, match="fs.transaction"):
        scan.to_zarr("chunkcast://", group=f"{run}/a.zarr")
    for cached in (
        f"simplecache::chunkcast://{run}/b.zarr",
        f"simplecache://{run}/b.zarr::chunkcast",
    ):
        # An older fsspec takes the second for the root, where other tests have written.
        if fsspec.url_to_fs(cached)[1]:
            with pytest.raises(chunkcast.BadInput, match="client.staging"):
                scan.to_zarr(cached)
    with pytest.raises(chunkcast.BadInput, match="fs.transaction"):
        scan.dump_to_store(xarray.backends.ZarrStore.open_group(url, mode="w"))
    assert fs.find(run) == []


def test_to_zarr_fills_a_region_outside_a_block(fs, url):
    scan = xarray.Dataset({"counts": ("frame", [1, 2])}).chunk(frame=1)
    with fs.transaction:
        scan.to_zarr(url, compute=False)
    scan.to_zarr(url, region={"frame": slice(0, 2)})
    assert xarray.open_zarr(url).identical(scan)


def test_an_array_of_zarr_2_is_not_stored_without_its_attributes(fs, run, url, monkeypatch):
    turns = []
    monkeypatch.setattr(
        "chunkcast._storing.in_threads",
        lambda work, files: (
            turns.append({it.id for it in files})
            if work is LocalFile.store
            else [*map(work, files)]
        ),
    )
    with fs.transaction:
        zarr.create_array(url, shape=2, dtype="i4", zarr_format=2, attributes={"scale": 2})
    assert turns == [{f"{run}/a.zarr/.zattrs"}, {f"{run}/a.zarr/.zarray"}]


def test_an_array_of_a_failed_block_takes_no_write_from_the_blocks_own_thread(fs, run, url):
    with pytest.raises(EOFError), fs.transaction:
        array = zarr.create_array(url, shape=2, chunks=(1,), dtype="u1")
        raise EOFError
    with pytest.raises(chunkcast.Closed):
        array[0] = 1
    with pytest.raises(chunkcast.Closed), fs.transaction:
        array[0] = 1
    assert fs.find(run) == []
