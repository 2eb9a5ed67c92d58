"""An upload that fails or is cancelled, and the same call again."""

import asyncio
import io
import multiprocessing
import os
import pickle
import tempfile
import threading
import time

import pytest

import chunkcast
from chunkcast._storing import LocalFile
from chunkcast.aio import AsyncClient

DATA = os.urandom(20 << 20)


class Halting(io.BytesIO):
    """Its second read calls `halt` first, once."""

    def __init__(self, halt):
        super().__init__(DATA)
        self.halt = halt

    def read(self, size):
        if self.tell() and self.halt:
            halt, self.halt = self.halt, None
            halt()
        return super().read(size)


class Stream(Halting):
    def seek(self, *_):
        raise io.UnsupportedOperation


def fail():
    raise chunkcast.Unavailable("the servers are away")


def test_the_same_upload_again_stores_the_whole_source(client, run):
    source = Halting(fail)
    with pytest.raises(chunkcast.Unavailable):
        client.upload(run, source)
    client.upload(run, source)
    assert client.get(run) == DATA


def test_a_source_that_cannot_be_rewound_is_refused_a_second_time(client, run):
    source = Stream(fail)
    with pytest.raises(chunkcast.Unavailable):
        client.upload(run, source)
    with pytest.raises(chunkcast.BadInput, match="anew"):
        client.upload(run, source)
    client.upload(run, Stream(None))
    assert client.get(run) == DATA


@pytest.mark.parametrize("kind", [tempfile.TemporaryFile, io.BytesIO])
def test_a_source_that_stands_at_its_end_is_refused(client, run, kind):
    with kind() as file:
        client.upload(f"{run}/empty", file)
        file.write(b"result")
        with pytest.raises(chunkcast.BadInput, match="rewind"):
            client.upload(f"{run}/result", file)
        file.seek(0)
        client.upload(f"{run}/result", file)
    assert client.get_many([f"{run}/empty", f"{run}/result"]) == [b"", b"result"]


def test_a_folder_is_stored_over_a_link_that_needs_several_timeouts(cluster, run, tmp_path):
    """The files take 13 s in all, and 0.4 s each."""
    for number in range(32):
        (tmp_path / str(number)).write_bytes(os.urandom(200_000))
    with cluster.connect(timeout=8, rate_limit_mbit=4) as client:
        client.upload_folder(run, tmp_path)
        assert len(list(client.list(run))) == 32


def test_a_folder_is_sent_again_only_where_it_is_missing(client, run, tmp_path, monkeypatch):
    for name in "ab":
        (tmp_path / name).write_bytes(b"x")
    client.put(f"{run}/a", b"x")
    store, sent = LocalFile.store, []
    monkeypatch.setattr(LocalFile, "store", lambda it: sent.append(it.id) or store(it))
    client.upload_folder(run, tmp_path)
    assert sent == [f"{run}/b"]


@pytest.fixture
def aio(cluster):
    return AsyncClient(cluster.file, timeout=60)


@pytest.mark.parametrize("has_stepped", [True, False])
def test_a_cancelled_upload_lets_go_of_its_source(aio, client, run, has_stepped):
    is_reading, may_go_on = threading.Event(), threading.Event()
    source = Halting(lambda: is_reading.set() or may_go_on.wait(60))

    async def program():
        task = asyncio.create_task(aio.upload(run, source))
        if has_stepped:
            await asyncio.sleep(0)
        assert is_reading.wait(60)
        for _ in range(2):
            task.cancel()
            await asyncio.sleep(0.05)
        has_waited = not task.done()
        may_go_on.set()
        with pytest.raises(asyncio.CancelledError):
            await task
        assert has_waited and source.tell() == 0
        await aio.upload(run, source)

    asyncio.run(program())
    assert client.get(run) == DATA


def test_a_cancelled_download_leaves_its_path_alone(own_cluster, run, tmp_path):
    async def program():
        async with AsyncClient(own_cluster.file, timeout=60) as aio:
            await aio.put(run, b"x")
            own_cluster.dev("down")
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(aio.download(run, tmp_path / "copy"), 0.1)
            own_cluster.dev("up")

    asyncio.run(program())
    assert not (tmp_path / "copy").exists()


def test_close_waits_for_calls_whose_tasks_have_not_run(aio, client, run):
    async def program():
        async with aio:
            puts = [aio.put(f"{run}/{number}", b"x") for number in range(100)]
        assert len(list(client.list(run))) == 100
        await asyncio.gather(*puts)

    asyncio.run(program())


def test_a_failed_call_that_nobody_awaits_warns(aio, client, run):
    client.put(run, b"x")
    with pytest.warns(RuntimeWarning, match="Conflict"):
        aio.put(run, b"other")
        asyncio.run(aio.close())


def test_a_follower_of_the_newest_begins_in_its_call(aio, client, run):
    async def program():
        commits = aio.follow(f"{run}/", start="newest")
        client.put(f"{run}/first", b"x")
        first = asyncio.ensure_future(anext(commits))
        while not first.done():
            await aio.put(f"{run}/{time.monotonic()}", b"x")
        assert first.result().id == f"{run}/first"

    asyncio.run(program())


def test_an_async_client_goes_on_after_a_fork_or_a_pickle(aio, run):
    asyncio.run(aio.put(run, b"x"))
    fork = multiprocessing.get_context("fork")
    (child := fork.Process(target=lambda: asyncio.run(aio.get(run)), daemon=True)).start()
    child.join(60)
    assert child.exitcode == 0
    assert asyncio.run(pickle.loads(pickle.dumps(aio)).get(run)) == b"x"
