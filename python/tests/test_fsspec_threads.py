"""Which threads and tasks share the fate of a block that fails."""

import threading
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from multiprocessing.pool import ThreadPool
from queue import Queue

import fsspec
import pytest
import zarr

import chunkcast


@pytest.fixture
def fs(cluster, monkeypatch):
    monkeypatch.setenv("CHUNKCAST_CLUSTER", str(cluster.file))
    monkeypatch.setitem(fsspec.config.conf, "chunkcast", {"timeout": 60})
    return fsspec.filesystem("chunkcast")


def new_array(store):
    return zarr.create_array(store, shape=2, chunks=(1,), dtype="u1", compressors=None)


@pytest.mark.parametrize("by_url", [False, True])
@pytest.mark.parametrize("has_executor", [False, True])
def test_a_failed_block_spares_a_private_threads_array(fs, run, by_url, has_executor):
    def prepare():
        own = fsspec.filesystem("chunkcast")
        with own.transaction:
            new_array(own.get_mapper(run))
        return zarr.open_array(f"chunkcast://{run}" if by_url else own.get_mapper(run))

    def call(task, *arguments):
        if has_executor:
            return pool.submit(task, *arguments).result()
        return pool.apply(task, arguments)

    with ThreadPoolExecutor(1) if has_executor else ThreadPool(1) as pool:
        array = call(prepare)
        with pytest.raises(EOFError), fs.transaction:
            call(array.__setitem__, 0, 1)
            raise EOFError
        call(array.__setitem__, 1, 2)
    assert zarr.open_array(f"chunkcast://{run}")[:].tolist() == [1, 2]


@pytest.mark.parametrize("route", ["array", "shared", "made in the block"])
@pytest.mark.parametrize("is_during_retry", [False, True])
@pytest.mark.parametrize("has_pool", [False, True])
def test_late_work_of_a_failed_block_never_joins_or_follows_the_retry(
    fs, run, route, is_during_retry, has_pool
):
    url, go, done, refusals = f"chunkcast://{run}", threading.Event(), threading.Event(), []

    def late():
        go.wait(60)
        try:
            if route == "array":
                first[1] = 9
            else:
                writer = fs if route == "shared" else of_block
                writer.pipe(f"{run}/c/1", b"\x09")
        except chunkcast.Closed as error:
            refusals.append(error)
        finally:
            done.set()

    with ThreadPoolExecutor(2) as pool:
        with pytest.raises(EOFError), fs.transaction:
            first, of_block = new_array(url), fsspec.filesystem("chunkcast")
            pool.submit(late) if has_pool else threading.Thread(target=late).start()
            raise EOFError
        with fs.transaction:
            pool.submit(new_array(url).__setitem__, 0, 1).result()
            if is_during_retry:
                go.set()
                assert done.wait(60)
        go.set()
        assert done.wait(60)
    assert zarr.open_array(url)[:].tolist() == [1, 0] and refusals


@pytest.mark.parametrize("route", ["url", "older", "array", "zarr"])
def test_a_thread_of_the_block_is_refused_a_file_system_that_is_not_the_blocks(fs, run, route):
    url, older = f"chunkcast://{run}", fsspec.filesystem("chunkcast")
    with fs.transaction:
        new_array(url)
    array = zarr.open_array(url)
    write = {
        "url": lambda: fsspec.filesystem("chunkcast").pipe(f"{run}/c/0", b"\x09"),
        "older": lambda: older.pipe(f"{run}/c/0", b"\x09"),
        "array": lambda: array.__setitem__(0, 9),
        "zarr": lambda: zarr.open_array(url).__setitem__(0, 9),
    }[route]
    with ThreadPoolExecutor(1) as pool, fs.transaction, pytest.raises(chunkcast.Closed):
        pool.submit(write).result()
    assert fs.find(run) == [f"{run}/zarr.json"]


def test_such_a_thread_never_takes_a_draft_for_absent(fs, run):
    url, older = f"chunkcast://{run}", fsspec.filesystem("chunkcast")
    with fs.transaction:
        new_array(url)
    with ThreadPoolExecutor(1) as pool, fs.transaction:
        zarr.open_array(url)[:] = 7
        reads = [(lambda: zarr.open_array(url)[:],), (older.ls, run), (older.exists, f"{run}/c")]
        for read in [*reads, (older.cat, [f"{run}/c/0"])]:
            with pytest.raises(chunkcast.Closed):
                pool.submit(*read).result()
        assert pool.submit(fs.ls, f"{run}/c", False).result() == fs.ls(f"{run}/c", False)


def test_such_a_thread_cannot_write_into_a_group_that_the_block_makes_again(fs, run):
    url = f"chunkcast://{run}"
    with fs.transaction:
        zarr.open_group(url, mode="w")
    with ThreadPoolExecutor(1) as pool, fs.transaction:
        group = zarr.open_group(url, mode="w")
        with pytest.raises(chunkcast.Closed):
            pool.submit(lambda: zarr.open_group(url).create_group("by name")).result()
        pool.submit(group.create_group, "handed").result()
    assert fs.find(run) == [f"{run}/handed/zarr.json", f"{run}/zarr.json"]


def test_a_file_system_that_a_thread_made_during_a_failed_block_stays_refused(fs, run):
    with ThreadPoolExecutor(1) as pool:
        with pytest.raises(EOFError), fs.transaction:
            made = pool.submit(fsspec.filesystem, "chunkcast").result()
            raise EOFError
        with pytest.raises(chunkcast.Closed):
            pool.submit(made.pipe, f"{run}/late", b"x").result()
    assert fs.find(run) == []


def test_two_threads_have_a_transaction_each(fs, run):
    both = threading.Barrier(2, timeout=60)

    def work(name):
        with suppress(EOFError), fsspec.filesystem("chunkcast").transaction:
            both.wait()
            new_array(f"chunkcast://{run}/{name}")
            both.wait()
            if name == "failed":
                raise EOFError

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(work, ["failed", "stored"]))
    assert fs.find(run) == [f"{run}/stored/zarr.json"]


@pytest.mark.parametrize("is_made_in_block", [True, False])
def test_late_work_from_a_queue_is_refused_after_a_retry(fs, run, is_made_in_block):
    queue, refusal = Queue(), Future()
    go = threading.Event()

    def serve():
        go.wait(60)
        try:
            refusal.set_result(queue.get(timeout=60).pipe(f"{run}/late", b"x"))
        except chunkcast.Closed as error:
            refusal.set_result(error)

    threading.Thread(target=serve).start()
    with pytest.raises(EOFError), fs.transaction:
        queue.put(fsspec.filesystem("chunkcast") if is_made_in_block else fs)
        raise EOFError
    with fs.transaction:
        fs.pipe(f"{run}/retry", b"x")
    go.set()
    assert refusal.result(60)


def test_a_queues_thread_does_the_retrys_work_and_not_the_failed_blocks(fs, run):
    queue, go = Queue(), threading.Event()

    def serve():
        go.wait(60)
        for writer, name in iter(queue.get, None):
            with suppress(chunkcast.Closed):
                writer.pipe(f"{run}/{name}", b"x")

    (thread := threading.Thread(target=serve)).start()
    with pytest.raises(EOFError), fs.transaction:
        queue.put((fs, "late"))
        raise EOFError
    with fs.transaction:
        queue.put((fs, "refused"))
        queue.put((fsspec.filesystem("chunkcast"), "new"))
        queue.put(None)
        go.set()
        thread.join()
    assert fs.find(run) == [f"{run}/new"]


def test_a_pool_of_multiprocessing_tells_late_work_from_new(fs, run):
    go = threading.Event()

    def write(name, writer=fs):
        go.wait(60)
        writer.pipe(f"{run}/{name}", b"x")

    with ThreadPool(1) as pool:
        with pytest.raises(EOFError), fs.transaction:
            late = [pool.apply_async(func=write, args=["a"]), pool.map_async(write, ["b"])]
            raise EOFError
        with fs.transaction:
            go.set()
            pool.apply(write, ["new", fsspec.filesystem("chunkcast")])
        for task in late:
            with pytest.raises(chunkcast.Closed):
                task.get(60)
    assert fs.find(run) == [f"{run}/new"]


def test_a_pool_needs_a_new_file_system_after_a_failed_block(fs, run):
    with ThreadPoolExecutor(1) as pool:
        with pytest.raises(EOFError), fs.transaction:
            pool.submit(fs.pipe, f"{run}/0", b"x").result()
            raise EOFError
        with pytest.raises(chunkcast.Closed):
            pool.submit(fs.pipe, f"{run}/1", b"x").result()
        pool.submit(lambda: fsspec.filesystem("chunkcast").pipe(f"{run}/2", b"x")).result()
    assert fs.find(run) == [f"{run}/2"]


@pytest.mark.parametrize("is_during_retry", [False, True])
def test_a_buffer_of_the_retry_does_not_excuse_a_failed_blocks_task(fs, run, is_during_retry):
    work, buffers, go = Queue(), Queue(), threading.Event()

    def serve():
        go.wait(60)
        with suppress(chunkcast.Closed):
            fs.pipe(work.get(), buffers.get())

    (thread := threading.Thread(target=serve)).start()
    with pytest.raises(EOFError), fs.transaction:
        work.put(f"{run}/late")
        raise EOFError
    with fs.transaction:
        buffers.put(b"x")
        fs.pipe(f"{run}/new", b"x")
        if is_during_retry:
            go.set()
            thread.join()
    go.set()
    thread.join()
    assert fs.find(run) == [f"{run}/new"]


def test_a_write_waits_for_another_threads_write_to_the_same_file(fs, run):
    """The second begins while the first is emptying the buffer."""
    records = [b"a" * 10, b"b" * (1 << 20), b"c" * (1 << 20)]
    with fs.open(f"{run}/file", "wb") as file:
        second, plain = threading.Thread(target=file.write, args=[records[2]]), file._write_all

        def write_all(data):
            if second.ident is None:
                second.start()
                second.join(1)
            plain(data)

        file._write_all = write_all
        file.write(records[0])
        file.write(records[1])
        second.join()
    assert fs.cat(f"{run}/file") == b"".join(records)
