"""`chunkcast mount`: runs as folders, and the tools that copy them."""

import errno
import os
import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import h5py
import numpy as np
import pytest
from mounting import await_error, await_truth, mounted, needs_fuse, raises

import chunkcast

pytestmark = needs_fuse
COPIERS = {
    "rsync": 'rsync -a --delete "$0/" "$1"',
    "tar": 'set -o pipefail; mkdir -p "$1"; tar c -C "$0" . | tar x -C "$1"',
    "cp": 'cp -rT "$0" "$1"',
}
MIB = 1 << 20


def store(client, run, files):
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda name: client.put(f"{run}/{name}", files[name]), files))
    return files


def sample(large=70 * MIB):
    draw = np.random.default_rng(1).bytes
    files = {f"scan/{n:04}": draw(n * 997) for n in range(150)}
    return files | {"a/b/c": b"", "é #": draw(261), "movie": draw(large)}


def tree(folder):
    def fail(error):
        raise error

    paths = (Path(at, it) for at, _, names in os.walk(folder, onerror=fail) for it in names)
    return {str(it.relative_to(folder)): it.read_bytes() for it in paths}


def copy(tool, source, target):
    return subprocess.Popen(["bash", "-c", COPIERS[tool], source, target])


def test_files_of_any_size_read_the_same_whole_in_ranges_and_evicted(
    cluster, client, run, tmp_path
):
    files = store(client, run, sample())
    with mounted(cluster, "--prefix", run, "--cache-mib=16") as mount:
        assert tree(mount.path) == files
        assert mount.metric("fetched_bytes") <= 1.2 * sum(map(len, files.values()))
        assert mount.metric("cache_bytes") <= 17 * MIB
        with raises(errno.EROFS):
            (mount / "new").touch()
        for name in ("absent", "scan/absent", "scan.h5", "x" * 255, os.fsdecode(b"\xff"), "a\n"):
            with raises(errno.ENOENT):
                (mount / name).stat()
        client.put(f"{run}/absent", b"now")
        assert (mount / "absent").read_bytes() == b"now"

    cluster.command("archive", run, tmp_path)
    cluster.command("evict", run, "--yes")
    with mounted(cluster) as mount, open(mount / run / "movie", "rb", 0) as movie:
        for at in [8 * MIB - 5, 70 * MIB - 5, *random.Random(1).sample(range(70 * MIB), 20)]:
            assert os.pread(movie.fileno(), 9999, at) == files["movie"][at : at + 9999]
        assert mount.metric("fetched_bytes") < 7 * MIB
        assert tree(mount / run) == files | {"absent": b"now"}


def test_every_id_has_a_path_and_a_long_listing_has_each_name_once(cluster, client, run):
    store(client, run, {it: it.encode() for it in ["a", "a/b", "..", "./c", "d//e", "d/"]})
    many = store(client, f"{run}/many", {f"{n:04}{'/x' * (n % 50 == 0)}": b"" for n in range(900)})
    with mounted(cluster, "--prefix", run) as mount:
        odd = {it: bytes for it, bytes in tree(mount.path).items() if bytes}
        assert odd == {
            **{"a\t": b"a", "a/b": b"a/b", "..\t": b"..", ".\t\t/c": b"./c"},
            **{"d/\t\t/e": b"d//e", "d/\t": b"d/"},
        }
        assert (mount / "a\t\t/b").read_bytes() == b"a/b"
        folder = os.open(mount / "many", os.O_RDONLY)
        assert os.listdir(folder) == os.listdir(folder) == [it[:4] for it in many]
        os.close(folder)


def test_a_folder_wins_its_name_from_a_file_on_an_earlier_page(cluster, client, run):
    between = [f"a.{n:03}" for n in range(200)]
    store(client, run, dict.fromkeys(["a", "a/b", *between], b""))
    with mounted(cluster, "--prefix", run) as mount:
        assert (mount / "a").is_dir()
        assert os.listdir(mount.path) == ["a\t", *between, "a"]


def test_a_folders_time_changes_with_its_files(cluster, client, run):
    client.put(f"{run}/scan/0", b"")
    with mounted(cluster) as mount:
        folders = [mount.path, mount / run, mount / run / "scan"]
        before = [it.stat().st_mtime_ns for it in folders]
        names = iter(range(1, 10_000))

        def have_changed():
            client.put(f"{run}/scan/{next(names)}", b"")
            times = zip(folders, before, strict=True)
            return all(it.stat().st_mtime_ns > time for it, time in times)

        await_truth(have_changed)


def test_a_stored_master_reads_through_its_links(cluster, client, run, tmp_path):
    pixels = np.arange(2 * 3 * 4000).reshape(2, 3, 4000)
    with h5py.File(tmp_path / "master.h5", "w") as master:
        layout = h5py.VirtualLayout(pixels.shape, pixels.dtype)
        for n, part in enumerate(pixels):
            with h5py.File(tmp_path / f"{n}.h5", "w") as file:
                file["data"] = part
            master[f"data_{n}"] = h5py.ExternalLink(f"{n}.h5", "data")
            layout[n] = h5py.VirtualSource(f"{n}.h5", "data", part.shape)
        master.create_virtual_dataset("data", layout)
    store(client, run, tree(tmp_path))
    with mounted(cluster) as mount, h5py.File(mount / run / "master.h5") as master:
        assert np.array_equal(master["data"], pixels)
        assert np.array_equal(master["data_1"], pixels[1])


def test_a_retired_run_is_an_error_and_no_mirror_deletes_it(cluster, client, run, tmp_path):
    store(client, run, {"old/x": b"old", "old/inner/y": b"y", "new/x": b"new"})
    series = chunkcast.Series.create(client, f"{run}/frames", shape=(2,))
    with series.writer() as writer:
        writer.put(0, b"ab")
    with mounted(cluster, "--prefix", run) as mount:
        assert copy("rsync", mount.path, tmp_path).wait() == 0
        mirrored = tree(tmp_path)
        assert "frames.h5" in mirrored
        within = os.open(mount / "old", os.O_RDONLY)
        for name in ("frames", "old"):
            cluster.command("retire", f"{run}/{name}", "--yes")
            assert copy("rsync", mount.path, tmp_path).wait() != 0
            assert tree(tmp_path) == mirrored
        with raises():
            os.listdir(within)
        assert await_error(lambda: os.close(os.open("x", os.O_RDONLY, dir_fd=within))) == errno.EIO
        os.close(within)
        names = {it.removesuffix(".h5").removesuffix(".nxs") for it in os.listdir(mount.path)}
        assert names == {"frames", "new", "old"} and not (mount / "new.h5").exists()
        assert (mount / "old").is_dir() and (mount / "frames.h5").is_file()
        for name in ("old/x", "old/never", "old/inner/y"):
            assert await_error((mount / name).stat) == errno.EIO
        assert await_error((mount / "frames.h5").read_bytes) == errno.EIO
        assert (mount / "new/x").read_bytes() == b"new"


@pytest.mark.parametrize(
    "mirror",
    [
        "rsync -a --delete",
        "rsync -a --delete --include=*/ --include=*.cbf --exclude=*",
        "rsync -a --delete --include=*.h5 --exclude=*",
        "rsync -a --delete --exclude=*/",
        "rclone --config=/dev/null --retries=1 sync --include=*.cbf",
        "rclone --config=/dev/null --retries=1 sync --include=*.h5",
    ],
)
def test_no_filter_and_no_note_makes_a_mirror_delete_a_retired_run(
    cluster, client, run, tmp_path, mirror
):
    if not shutil.which(mirror.split()[0]):
        pytest.skip("needs the program")
    store(client, run, {"old/0.cbf": b"old", "old.txt": b""})
    with chunkcast.Series.create(client, f"{run}/frames", shape=(2,)).writer() as writer:
        writer.put(0, b"ab")
    with mounted(cluster) as mount:
        line = [*mirror.split(), f"{mount / run}/", f"{tmp_path}/"]
        subprocess.run(line, check=True)
        mirrored = tree(tmp_path)
        assert {"old/0.cbf", "frames.h5"} & set(mirrored)
        for name in ("frames", "old"):
            cluster.command("retire", f"{run}/{name}", "--yes")
        for note in ("old.md", "old"):
            client.put(f"{run}/{note}", b"retired")
            assert subprocess.run(line).returncode != 0
            assert tree(tmp_path).items() >= mirrored.items()


def test_a_listing_that_a_retirement_overtakes_fails(cluster, client, run):
    store(client, run, {"x": b"", "y": b""})
    with mounted(cluster) as mount, os.scandir(mount / run) as entries:
        first = Path(next(entries).path)
        cluster.command("retire", run, "--yes")
        assert await_error(first.stat) == errno.EIO
        with raises():
            list(entries)


def test_an_absent_archive_shuts_only_its_own_run(cluster, client, run, tmp_path):
    store(client, run, {"ours/old/x": b"old", "ours/new/x": b"new"})
    (tmp_path / "tape").mkdir()
    cluster.command("archive", f"{run}/ours/old", tmp_path / "tape")
    cluster.command("evict", f"{run}/ours/old", "--yes")
    (tmp_path / "tape").rename(tmp_path / "away")
    key = cluster.command("keys", "issue", "reader", "--name", run, "--prefix", f"{run}/ours")
    try:
        for options in ([], ["--key", key.decode().strip()]):
            with mounted(cluster, *options) as mount:
                assert (mount / run / "ours/new/x").read_bytes() == b"new"
                assert os.listdir(mount / run) == ["ours"]
                assert copy("rsync", mount / run / "ours", tmp_path / "copy").wait() != 0
                assert tree(tmp_path / "copy") == {"new/x": b"new"}
    finally:
        (tmp_path / "away").rename(tmp_path / "tape")


@pytest.mark.parametrize("tool", COPIERS)
def test_a_copy_that_a_retirement_overtakes_fails_or_is_whole(cluster, client, run, tmp_path, tool):
    files = store(client, run, sample(large=30 * MIB))
    with mounted(cluster) as mount:
        copier = copy(tool, mount / run, tmp_path)
        while mount.metric("served_bytes") == 0 and copier.poll() is None:
            pass
        cluster.command("retire", run, "--yes")
        assert copier.wait() != 0 or tree(tmp_path) == files


def test_copies_go_on_through_the_leaders_death_and_fail_with_no_majority(own_cluster, tmp_path):
    cluster = own_cluster
    with cluster.connect() as client:
        files = store(client, "run", sample())
    servers = sorted(cluster.servers(), key=lambda it: (not it["leader"], not it["voter"]))
    with mounted(cluster) as mount:
        copiers = [copy(tool, mount / "run", tmp_path / tool) for tool in COPIERS]
        while mount.metric("served_bytes") == 0:
            assert None in (it.poll() for it in copiers)
        cluster.dev("fault", "kill", f"{servers[0]['name']},{servers[-1]['name']}")
        assert [it.wait() for it in copiers] == [0, 0, 0]
        assert all(tree(tmp_path / tool) == files for tool in COPIERS)

    cluster.dev("fault", "kill", f"{servers[1]['name']},{servers[2]['name']}")
    with mounted(cluster, timeout=0.5) as mount:
        with raises():
            os.listdir(mount.path)
        assert all(copy(tool, mount.path, tmp_path / tool).wait() != 0 for tool in COPIERS)
        assert all(tree(tmp_path / tool) == files for tool in COPIERS)


def test_a_limited_key_sees_only_its_own_runs(cluster, client, run):
    store(client, run, {"ours/x": b"1", "theirs/x": b"2"})
    chunkcast.Series.create(client, f"{run}/ours", shape=(2,))
    key = cluster.command("keys", "issue", "reader", "--name", run, "--prefix", f"{run}/ours")
    with mounted(cluster, "--key", key.decode().strip()) as mount:
        assert (os.listdir(mount.path), os.listdir(mount / run)) == ([run], ["ours", "ours.h5"])
        assert (mount / run / "ours/x").read_bytes() == b"1"
        assert (mount / run / "ours.h5").read_bytes().startswith(b"\x89HDF")
        with raises(errno.EACCES):
            (mount / run / "theirs/x").stat()


@pytest.mark.skipif(os.getuid() != 0, reason="needs root, to be another user")
@pytest.mark.parametrize("options", [[], ["--allow-other"]])
def test_only_the_word_of_its_owner_lets_others_in(cluster, client, run, options):
    store(client, run, {"x": b"secret"})
    with mounted(cluster, *options, under="/tmp") as mount:
        assert (mount / run / "x").read_bytes() == b"secret"
        other = subprocess.run(["cat", mount / run / "x"], user="nobody", stdout=subprocess.PIPE)
        assert other.stdout == (b"secret" if options else b"")


def test_sigterm_unmounts_it_in_use_and_a_crash_leaves_errors(cluster, client, run, tmp_path):
    store(client, run, {"x": b"1"})
    with mounted(cluster) as mount, open(mount / run / "x"):
        mount.process.terminate()
        assert mount.process.wait() == 0
        assert not mount.path.is_mount() and mount.path.stat().st_mode & 0o777 == 0
    with mounted(cluster) as mount:
        mount.process.kill()
        mount.process.wait()
        with raises(errno.ENOTCONN):
            os.listdir(mount.path)
    (tmp_path / "mine").touch()
    line = [cluster.binary, "mount", tmp_path]
    done = subprocess.run(line, env=cluster.env, capture_output=True, text=True)
    assert done.returncode == 2 and "is not empty" in done.stderr
