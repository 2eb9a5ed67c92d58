"""Stagings, transactions and copies of folders that end badly, and the retry after each."""

import asyncio
import os
import subprocess
import sys
import threading
from contextlib import contextmanager, nullcontext, suppress

import fsspec
import numpy as np
import pytest
import zarr
from fsspec.generic import rsync

import chunkcast
from chunkcast._storing import LocalFile

pytestmark = pytest.mark.filterwarnings("ignore:.*NOT stored whole")


@pytest.fixture
def fs(client):
    return fsspec.filesystem("chunkcast", client=client)


@pytest.fixture(params=["staging", "transaction"])
def block(request, client, fs, run):
    """A block that has written one whole file."""

    @contextmanager
    def block():
        is_staging = request.param == "staging"
        with client.staging(run) if is_staging else fs.transaction as folder:
            (folder / "a").write_bytes(b"x") if is_staging else fs.pipe(f"{run}/a", b"x")
            yield

    return block


def test_a_block_in_a_closed_generator_raises(client, run, block):
    def sink():
        with block():
            yield

    next(generator := sink())
    with pytest.raises(chunkcast.BadInput, match="NOT stored"):
        generator.close()
    assert not list(client.list(run))


def test_an_exit_with_status_0_in_a_block_warns(client, run, block):
    with pytest.warns(RuntimeWarning, match="NOT stored"), pytest.raises(SystemExit), block():
        sys.exit(0)
    assert not list(client.list(run))


def test_a_block_in_a_task_that_asyncio_cancels_warns(client, run, block):
    async def work():
        with block():
            await asyncio.Event().wait()

    async def main():
        task = asyncio.create_task(work())
        await asyncio.sleep(0)
        return task

    with pytest.warns(RuntimeWarning, match="NOT stored"):
        asyncio.run(main())
    assert not list(client.list(run))


def test_an_open_file_is_refused_where_the_kernel_grants_no_lease(
    client, run, tmp_path, monkeypatch
):
    """So it is on NFS."""
    monkeypatch.setattr("chunkcast._staging.is_still_written", lambda *_: False)
    monkeypatch.setattr("chunkcast._staging.may_be_remote", lambda _: True, raising=False)
    with (tmp_path / "a").open("wb") as file, (tmp_path / "a").open("rb"):
        file.write(b"still in its buffer")
        with pytest.raises(chunkcast.BadInput, match="open for writing"):
            client.upload_folder(run, tmp_path)
        file.close()
        client.upload_folder(run, tmp_path)
    assert client.get(f"{run}/a") == b"still in its buffer"


KILLED = """
import os, sys, chunkcast, chunkcast._storing
chunkcast._storing.LocalFile.store = lambda _: os.kill(os.getpid(), 9)
chunkcast.Client(timeout=60).upload_folder(*sys.argv[1:])
"""


def test_a_killed_writers_names_can_be_taken_over_but_no_stored_file(
    cluster, client, run, tmp_path
):
    (tmp_path / "a").write_bytes(b"first")
    killed = subprocess.run([sys.executable, "-I", "-c", KILLED, run, tmp_path], env=cluster.env)
    assert killed.returncode == -9
    (tmp_path / "a").write_bytes(b"second")
    with pytest.raises(chunkcast.Conflict, match="take_over"):
        client.upload_folder(run, tmp_path)
    client.upload_folder(run, tmp_path, take_over=True)
    (tmp_path / "a").write_bytes(b"third"), (tmp_path / "b").write_bytes(b"x")
    with pytest.raises(chunkcast.Conflict, match="never changes"):
        client.upload_folder(run, tmp_path, take_over=True)
    assert {it.id: client.get(it) for it in client.list(run)} == {f"{run}/a": b"second"}


def test_ctrl_c_does_not_wait_for_the_other_files(client, run, tmp_path, monkeypatch):
    for name in "ab":
        (tmp_path / name).write_bytes(bytes(1 << 20))
    store, both = LocalFile.store, threading.Barrier(2, timeout=60)
    failed = []

    def interrupt_or_store(file):
        is_helper = threading.current_thread() is not threading.main_thread()
        if is_helper:
            both.wait()
            has_joined.wait(60)
            return store(file)
        both.wait()
        failed.append(file)
        raise KeyboardInterrupt

    has_joined, join = threading.Event(), threading.Thread.join
    monkeypatch.setattr(
        threading.Thread, "join", lambda it: failed and has_joined.set() or join(it)
    )
    monkeypatch.setattr(LocalFile, "store", interrupt_or_store)
    with pytest.raises(KeyboardInterrupt):
        client.upload_folder(run, tmp_path)
    assert not list(client.list(run))


@pytest.mark.parametrize("route", ["put", "copy"])
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_a_copy_of_an_array_that_fails_midway_shows_no_zeros(
    client, fs, run, tmp_path, monkeypatch, route, zarr_format
):
    group = zarr.create_group(tmp_path, zarr_format=zarr_format)
    group.create_array("zeta", data=np.arange(1, 5), chunks=(1,))
    client.upload_folder(f"{run}/source", tmp_path)
    source, plain = f"{tmp_path if route == 'put' else f'{run}/source'}/", LocalFile.store

    def fail_at_one_chunk(file):
        if file.id.endswith("/2"):
            raise chunkcast.Unavailable("the servers are away")
        plain(file)

    for fails in True, False:
        with monkeypatch.context() as patch:
            patch.setattr(LocalFile, "store", fail_at_one_chunk if fails else plain)
            with pytest.raises(chunkcast.Unavailable) if fails else nullcontext():
                getattr(fs, route)(source, f"{run}/copy/", recursive=True)
        stored = {os.path.basename(it.id) for it in client.list(f"{run}/copy/")}
        assert fails == stored.isdisjoint({".zarray", ".zgroup", "zarr.json"})
    assert zarr.open_group(fs.get_mapper(f"{run}/copy"))["zeta"][:].tolist() == [1, 2, 3, 4]


@pytest.mark.parametrize("way", ["up", "down"])
def test_rsync_warns_of_a_file_that_it_passes_over(
    cluster, client, run, tmp_path, monkeypatch, way
):
    def fail(*_):
        raise chunkcast.Unavailable("the servers are away")

    monkeypatch.setenv("CHUNKCAST_CLUSTER", str(cluster.file))
    monkeypatch.setattr(chunkcast.Client, "download", fail)
    client.put(f"{run}/a", b"old")
    (tmp_path / "a").write_bytes(b"newer")
    ends = [str(tmp_path), f"chunkcast://{run}"]
    # From 2027.1.0 on, fsspec raises as well.
    with pytest.warns(RuntimeWarning, match=f"{run}/a is NOT copied"):
        with suppress(FileExistsError, chunkcast.Unavailable):
            rsync(*(ends if way == "up" else ends[::-1]))
