"""Which threads and tasks share the fate of a block that fails."""

import gc
import threading
import weakref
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
        return new_array(f"chunkcast://{run}" if by_url else own.get_mapper(run))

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


@pytest.mark.parametrize("route", ["array", "shared", "new"])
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
                writer = fs if route == "shared" else fsspec.filesystem("chunkcast")
                writer.pipe(f"{run}/c/1", b"\x09")
        except chunkcast.Closed as error:
            refusals.append(error)
        finally:
            done.set()

    with ThreadPoolExecutor(2) as pool:
        with pytest.raises(EOFError), fs.transaction:
            first = new_array(url)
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
        for name in iter(queue.get, None):
            with suppress(chunkcast.Closed):
                fs.pipe(f"{run}/{name}", b"x")

    (thread := threading.Thread(target=serve)).start()
    with pytest.raises(EOFError), fs.transaction:
        queue.put("late")
        raise EOFError
    with fs.transaction:
        queue.put("new")
        queue.put(None)
        go.set()
        thread.join()
    assert fs.find(run) == [f"{run}/new"]


def test_a_pool_of_multiprocessing_tells_late_work_from_new(fs, run):
    go = threading.Event()

    def write(name):
        go.wait(60)
        fs.pipe(f"{run}/{name}", b"x")

    with ThreadPool(1) as pool:
        with pytest.raises(EOFError), fs.transaction:
            late = [pool.apply_async(func=write, args=["a"]), pool.map_async(write, ["b"])]
            raise EOFError
        with fs.transaction:
            go.set()
            pool.map(write, ["new"])
        for task in late:
            with pytest.raises(chunkcast.Closed):
                task.get(60)
    assert fs.find(run) == [f"{run}/new"]


def test_a_pool_takes_new_work_after_a_failed_block(fs, run):
    with ThreadPoolExecutor(1) as pool:
        with pytest.raises(EOFError), fs.transaction:
            pool.submit(fs.pipe, f"{run}/0", b"x").result()
            raise EOFError
        pool.submit(fs.pipe, f"{run}/1", b"x").result()
        pool.submit(lambda: fsspec.filesystem("chunkcast").pipe(f"{run}/2", b"x")).result()
    assert fs.find(run) == [f"{run}/1", f"{run}/2"]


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


def test_a_finished_task_of_a_failed_block_holds_no_later_work_back(fs, run):
    queues, stored = [Queue(), Queue()], Future()

    def serve():
        queues[0].get()
        queues[0].task_done()
        try:
            stored.set_result(fs.pipe(queues[1].get(), b"x"))
        except chunkcast.Closed as error:
            stored.set_exception(error)

    threading.Thread(target=serve, daemon=True).start()
    with pytest.raises(EOFError), fs.transaction:
        queues[0].put("nothing to write")
        queues[0].join()
        raise EOFError
    with fs.transaction:
        queues[1].put(f"{run}/new")
        stored.result(60)
    assert fs.find(run) == [f"{run}/new"]


@pytest.mark.parametrize("is_older", [False, True])
def test_a_thread_keeps_few_of_the_queues_that_it_has_read(fs, is_older):
    work, alive, refs = Queue(), Future(), []

    def read_all():
        for _ in range(1000):
            work.get(timeout=60).get()
        gc.collect()
        alive.set_result(sum(ref() is not None for ref in refs))

    if is_older:
        threading.Thread(target=read_all, daemon=True).start()
    with fs.transaction:
        for _ in range(1000):
            (replies := Queue()).put("reply")
            refs.append(weakref.ref(replies))
            work.put(replies)
        if not is_older:
            read_all()
        assert alive.result(60) < 100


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
