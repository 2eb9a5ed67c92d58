"""A master file gives the right pixels or an error, by whichever route it is opened."""

import multiprocessing
import os
import resource
import shutil
import traceback
from contextlib import nullcontext, suppress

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
        with h5py.File(fs.open(f"{run}/master.h5")) as h5:
            with pytest.raises((chunkcast.BadInput, SystemError)) as raised:
                h5["virtual"][:]
    assert "open_master" in "".join(traceback.format_exception(raised.value))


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


@pytest.mark.parametrize("is_new", [True, False])
@pytest.mark.parametrize("name", ["virtual", "link"])
def test_a_master_that_is_open_for_writing_gives_no_zeros(fs, run, name, is_new):
    def link(master):
        virtual = h5py.VirtualLayout((4,), "u2")
        virtual[:] = h5py.VirtualSource("0.h5", "data", (4,))
        master.create_virtual_dataset("virtual", virtual)
        master["data"], master["link"] = [0] * 4, h5py.ExternalLink("0.h5", "data")

    with fs.transaction, fs.open(f"{run}/master.h5", "w+b") as file:
        if not is_new:
            with h5py.File(file, "w") as master:
                link(master)
        with h5py.File(file, "w" if is_new else "r+") as master:
            if is_new:
                link(master)
            with pytest.raises((chunkcast.BadInput, SystemError)):
                master[name][:]


@pytest.mark.parametrize("libver", ["earliest", "latest"])
@pytest.mark.parametrize("mode", ["rb", "r+b", "cache"])
def test_raw_storage_is_not_read_from_the_working_folder(
    fs, run, tmp_path, monkeypatch, libver, mode
):
    monkeypatch.chdir(tmp_path)
    with h5py.File("master.h5", "w", libver=libver) as master:
        master.create_dataset("raw", data=PIXELS, external="raw.bin")
    reader = fsspec.filesystem("simplecache", fs=fs) if mode == "cache" else fs
    with pytest.raises((chunkcast.BadInput, SystemError)) as raised:
        with fs.transaction if mode == "r+b" else nullcontext():
            fs.put("master.h5", f"{run}/master.h5")
            with reader.open(f"{run}/master.h5", mode.replace("cache", "rb")) as file:
                h5py.File(file)["raw"][:]
    assert "master.h5" in "".join(traceback.format_exception(raised.value))


def test_a_compressed_master_is_refused_and_another_file_is_not(client, fs, run, tmp_path):
    write(tmp_path)
    for name in "master.h5", "raw/0.h5":
        fs.pipe(f"{run}/{name}.gz", (tmp_path / name).read_bytes(), compression="gzip")
    with pytest.raises(chunkcast.BadInput, match="open_master"):
        fs.open(f"{run}/master.h5.gz", compression="infer")
    with pytest.raises(chunkcast.BadInput, match="open_master"):
        fsspec.open(f"chunkcast://{run}/master.h5.gz", compression="gzip", client=client).open()
    plain = h5py.File(fs.open(f"{run}/raw/0.h5.gz", compression="gzip"))
    assert np.array_equal(plain["data"], PIXELS[:4])


@pytest.mark.parametrize("meant", ["raw/data.h5", "data.h5", "../elsewhere/data.h5"])
@pytest.mark.parametrize("place", ["staging", "staging of 0.3.0", "other"])
def test_an_absolute_name_counts_only_in_the_masters_own_folder(
    client, run, tmp_path, meant, place
):
    older = tmp_path / ("other" if place == "other" else "chunkcast-abcd1234")
    with client.staging(run) if place == "staging" else nullcontext(older) as folder:
        for name, value in (meant, 1), ("processed/data.h5", 2):
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            with h5py.File(folder / name, "w") as file:
                file["data"] = [value]
        for name, source in ("master", meant), ("own", "processed/data.h5"):
            with h5py.File(folder / f"processed/{name}.h5", "w") as master:
                master["data"] = h5py.ExternalLink(os.path.normpath(folder / source), "data")
        if folder == older:
            client.upload_folder(run, folder)
            shutil.rmtree(tmp_path)
    for options in {}, {"written_in": folder / "processed"}:
        with pytest.raises(chunkcast.BadInput, match="written_in"):
            open_master(client, f"{run}/processed/master.h5", **options).__enter__()
    with open_master(
        client, f"{run}/processed/own.h5", **options if place == "other" else {}
    ) as h5:
        assert h5["data"][0] == 2


@pytest.mark.parametrize("layout", ["odin", "eiger"])
def test_a_master_gives_its_pixels_with_no_descriptor_free(client, run, layout):
    def read():
        resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
        os._exit(not np.array_equal(h5["virtual"], PIXELS))

    with client.staging(run) as folder:
        write(folder, layout)
    with open_master(client, f"{run}/master.h5") as h5:
        (child := multiprocessing.get_context("fork").Process(target=read)).start()
        child.join()
    assert child.exitcode == 0
