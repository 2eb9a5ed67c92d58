"""A master file gives the right pixels or an error, by whichever route it is opened."""

import multiprocessing
import os
import resource
import shutil
import traceback
from contextlib import suppress

import fsspec
import h5py
import numpy as np
import pytest

import chunkcast
from chunkcast.hdf5 import open_master

PIXELS = np.arange(1, 8 * 16 + 1, dtype="u2").reshape(8, 4, 4)
READS = [
    np.array,
    list,
    lambda it: it[:],
    lambda it: it[1, 2, 3],
    lambda it: it[[0, 3]],
    lambda it: it.astype("f4")[()],
    lambda it: it[np.ones(it.shape, bool)],
    lambda it: it.read_direct(np.empty(it.shape)),
]


@pytest.fixture
def fs(client):
    return fsspec.filesystem("chunkcast", client=client)


def write(folder, layout="odin", **options):
    """An EIGER's virtual dataset goes through the master's own links, and Odin's to the files."""
    virtual = h5py.VirtualLayout(PIXELS.shape, "u2")
    (folder / "raw").mkdir(parents=True)
    with h5py.File(folder / "master.h5", "w", **options) as master:
        master["data"] = np.zeros_like(PIXELS[:4])
        for n, frames in enumerate([np.s_[:4], np.s_[4:]]):
            name = str(folder / f"{n}.h5") if layout == "absolute" else f"raw/{n}.h5"
            with h5py.File(folder / name, "w") as file:
                file["data"] = PIXELS[frames]
            master[f"link{n}"] = h5py.ExternalLink(name, "data")
            source = (".", f"link{n}") if layout == "eiger" else (name, "data")
            source = h5py.VirtualSource(*source, (4, 4, 4))
            virtual[frames] = source[:4] if n else source
        master.create_virtual_dataset("virtual", virtual)


@pytest.mark.parametrize("layout", ["odin", "eiger", "absolute"])
def test_open_master_gives_the_pixels(client, run, layout):
    with client.staging(run) as folder:
        write(folder, layout)
    with open_master(client, f"{run}/master.h5") as h5:
        assert np.array_equal(h5["virtual"], PIXELS) and np.array_equal(h5["link1"], PIXELS[4:])


@pytest.mark.parametrize("layout", ["odin", "eiger"])
@pytest.mark.parametrize("name", ["0.h5", "1.h5"])
@pytest.mark.parametrize("damage", ["absent", "no dataset", "short", "virtual"])
def test_open_master_refuses_a_source_that_lacks_pixels(client, run, layout, name, damage):
    with client.staging(run) as folder:
        write(folder, layout)
        with h5py.File(folder / "raw" / name, "w") as file:
            if damage == "short":
                file["data"] = PIXELS[:3]
            elif damage == "virtual":
                inner = h5py.VirtualLayout((4, 4, 4), "u2")
                inner[:] = h5py.VirtualSource("gone.h5", "data", (4, 4, 4))
                file.create_virtual_dataset("data", inner)
        if damage == "absent":
            (folder / "raw" / name).unlink()
    with pytest.raises(chunkcast.NotFound, match="needs data"):
        open_master(client, f"{run}/master.h5").__enter__()


def test_a_link_to_an_absent_file_raises_only_when_it_is_used(client, run, tmp_path, monkeypatch):
    with client.staging(run) as folder:
        write(folder)
        with h5py.File(folder / "master.h5", "r+") as master:
            master["never"] = h5py.ExternalLink("never.h5", "data")
        shutil.copy(folder / "raw/0.h5", tmp_path / "never.h5")
    with open_master(client, f"{run}/master.h5") as h5, pytest.raises(KeyError):
        h5["never"]
    monkeypatch.chdir(tmp_path)
    with pytest.raises(chunkcast.BadInput, match="local file"):
        open_master(client, f"{run}/master.h5").__enter__()


def test_a_local_file_of_a_sources_absolute_name_must_be_the_same(client, run, tmp_path):
    write(tmp_path, "absolute")
    client.upload_folder(run, tmp_path)
    with open_master(client, f"{run}/master.h5") as h5:
        assert np.array_equal(h5["virtual"], PIXELS)
    with h5py.File(tmp_path / "0.h5", "r+") as file:
        file["data"][:] = 0
    with pytest.raises(chunkcast.BadInput, match="local file"):
        open_master(client, f"{run}/master.h5").__enter__()


@pytest.mark.parametrize("layout", ["odin", "eiger", "absolute"])
@pytest.mark.parametrize("user_block", [0, 1024])
@pytest.mark.parametrize("name", ["virtual", "link0"])
def test_a_file_object_gives_an_error_for_linked_pixels(client, fs, run, layout, user_block, name):
    with client.staging(run) as folder:
        write(folder, layout, userblock_size=user_block)
    with h5py.File(fs.open(f"{run}/master.h5")) as h5:
        assert h5["data"].shape == (4, 4, 4)
        for read in READS * 2:
            # h5py raises `SystemError` from it where HDF5 has gone on after the failure.
            with pytest.raises((chunkcast.BadInput, SystemError)) as raised:
                read(h5[name])
            assert "open_master" in "".join(traceback.format_exception(raised.value))
        assert not h5["data"][:].any()


def test_a_draft_gives_that_error_too(fs, run, tmp_path):
    write(tmp_path)
    with fs.transaction:
        fs.put(f"{tmp_path}/", run, recursive=True)
        with h5py.File(fs.open(f"{run}/master.h5")) as h5, pytest.raises(chunkcast.BadInput):
            h5["virtual"][:]


def test_a_file_object_with_no_links_can_be_opened_again(client, fs, run, tmp_path):
    write(tmp_path)
    client.upload_folder(run, tmp_path)
    with fs.open(f"{run}/raw/0.h5") as file, h5py.File(file) as first, h5py.File(file) as second:
        assert np.array_equal(first["data"], PIXELS[:4])
        assert np.array_equal(second["data"], PIXELS[:4])
    client.put(f"{run}/plain", b"12345678 is no HDF5")
    with fs.open(f"{run}/plain") as file:
        for _ in range(3):
            assert file.seek(0) == 0 and file.readinto(head := bytearray(8)) == 8
            assert head == b"12345678"


def write_many(folder, names):
    virtual = h5py.VirtualLayout((len(names),), "u2")
    for place, name in enumerate(names):
        with h5py.File(folder / os.path.basename(name), "w") as file:
            file["data"] = [7]
        virtual[place] = h5py.VirtualSource(name, "data", (1,))
    with h5py.File(folder / "master.h5", "w") as master:
        master.create_virtual_dataset("virtual", virtual)


def test_a_source_by_way_of_an_empty_folder_gives_no_zeros(client, run):
    with client.staging(run) as folder:
        write_many(folder, ["empty/../0.h5"])
    with suppress(chunkcast.BadInput), open_master(client, f"{run}/master.h5") as h5:
        assert h5["virtual"][0] == 7


def test_more_sources_than_may_be_open_give_no_zeros(client, run):
    with client.staging(run) as folder:
        write_many(folder, [f"{n}.h5" for n in range(100)])
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (len(os.listdir("/proc/self/fd")) + 50, limits[1]))
    try:
        with suppress(chunkcast.BadInput), open_master(client, f"{run}/master.h5") as h5:
            assert h5["virtual"][:].tolist() == [7] * 100
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


@pytest.mark.parametrize("route", ["link", "name"])
def test_what_is_kept_beyond_the_block_gives_no_zeros(client, run, route):
    with client.staging(run) as folder:
        write(folder)
        with h5py.File(folder / "top.h5", "w") as top:
            top["virtual"] = h5py.ExternalLink("master.h5", "virtual")
    with open_master(client, f"{run}/top.h5") as h5:
        kept = (h5 if route == "link" else h5py.File(h5.filename))["virtual"]
    with pytest.raises((RuntimeError, ValueError, OSError)):
        kept[:]


def test_a_child_that_leaves_the_block_takes_no_source_with_it(client, run):
    with client.staging(run) as folder:
        write(folder)
    block = open_master(client, f"{run}/master.h5")
    with block as h5:
        fork = multiprocessing.get_context("fork")
        (child := fork.Process(target=block.__exit__, args=(None, None, None))).start()
        child.join()
        assert np.array_equal(h5["virtual"], PIXELS)


def test_two_masters_with_more_sources_than_may_be_open_give_no_zeros(client, run):
    with client.staging(run) as folder:
        write_many(folder, [f"{n}.h5" for n in range(100)])
    limits, id = resource.getrlimit(resource.RLIMIT_NOFILE), f"{run}/master.h5"
    resource.setrlimit(resource.RLIMIT_NOFILE, (len(os.listdir("/proc/self/fd")) + 160, limits[1]))
    try:
        with open_master(client, id) as first:
            with suppress(chunkcast.BadInput), open_master(client, id) as second:
                both = first["virtual"], second["virtual"]
                assert [it[:].tolist() for it in both] == [[7] * 100] * 2
            assert first["virtual"][:].tolist() == [7] * 100
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


@pytest.mark.parametrize("other", ["inner folder", "other scan", "other master"])
def test_an_absolute_name_never_gives_a_namesakes_pixels(client, run, other):
    with client.staging(run) as folder:
        (folder / "dark").mkdir()
        for name, value in ("data.h5", 1), ("dark/data.h5", 2):
            with h5py.File(folder / name, "w") as file:
                file["data"] = [value]
        with h5py.File(folder / "master.h5", "w") as master:
            master["data"], name = [1], f"{folder}/dark/data.h5"
            if other == "other scan":
                master["own"] = h5py.ExternalLink(f"{folder}/data.h5", "data")
                name = f"{folder}-earlier/data.h5"
            elif other == "other master":
                name = f"{folder}-earlier/master.h5"
            master["dark"] = h5py.ExternalLink(name, "data")
    with suppress(chunkcast.BadInput), open_master(client, f"{run}/master.h5") as h5:
        assert h5["dark"][0] == 2


def test_a_local_twin_whose_own_sources_are_gone_gives_no_zeros(client, run, tmp_path):
    write(tmp_path)
    with h5py.File(tmp_path / "top.h5", "w") as top:
        top["virtual"] = h5py.ExternalLink(str(tmp_path / "master.h5"), "virtual")
    client.upload_folder(run, tmp_path)
    shutil.rmtree(tmp_path / "raw")
    with suppress(chunkcast.BadInput), open_master(client, f"{run}/top.h5") as h5:
        assert np.array_equal(h5["virtual"], PIXELS)


@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
def test_a_cache_is_refused_a_master_and_keeps_none(client, fs, run, tmp_path, kind):
    with client.staging(run) as folder:
        write(folder)
    cache = fsspec.filesystem(kind, fs=fs, cache_storage=str(tmp_path / "cache"))
    for read in cache.open, cache.cat, cache.open:
        with pytest.raises(chunkcast.BadInput, match="open_master"):
            read(f"{run}/master.h5")
    assert np.array_equal(h5py.File(cache.open(f"{run}/raw/0.h5"))["data"], PIXELS[:4])
    cache.get(f"{run}/master.h5", str(tmp_path / "copy.h5"))
    assert (tmp_path / "copy.h5").read_bytes() == client.get(f"{run}/master.h5")
