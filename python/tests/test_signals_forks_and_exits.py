"""A signal, a fork or an exit at any call loses, doubles and skips nothing, and hangs nothing."""

import itertools
import os
import subprocess
import sys
from pathlib import Path

import pytest
from interrupting import ctrl_c_at

import chunkcast


@pytest.fixture
def python(cluster, run, tmp_path):
    """Runs a program that has `run`, and gives what it printed on standard error."""

    def python(program, *arguments, status=0, cluster=cluster):
        head = f"import os, sys, time, chunkcast\nrun = {run!r}\n"
        head += f"sys.path.append({str(Path(__file__).parent)!r})\n"
        (tmp_path / "program.py").write_text(head + program)
        line = [sys.executable, "-W", "ignore", "program.py", *arguments]
        done = subprocess.run(line, env=cluster.env, cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode == status, done.stderr
        return done.stderr

    return python


@pytest.mark.parametrize("kind", ["follower", "cursor", "series", "worker", "batches"])
def test_ctrl_c_at_any_step_skips_no_frame(client, run, kind):
    count = 30
    series = chunkcast.Series.create(client, f"{run}/series")
    with series.writer() as frames, client.writer() as chunks:
        for number in range(count):
            frames.put(number, b"x")
            chunks.put(f"{run}/chunks/{number}", b"x")
    series.end(count)
    follower, frames = client.follow(f"{run}/chunks/"), series.follow()
    with client.follow(series.run, group="spots") as worker:
        batches, got = worker.batches(1), []
        take = {
            "series": lambda: next(frames, None),
            "worker": lambda: worker.poll(10),
            "batches": lambda: next(batches, [None])[0],
        }.get(kind, lambda: follower.poll(10))
        for step in itertools.count(1):
            with ctrl_c_at(step):
                got.append(take())
            assert None not in got
            if len(got) == count:
                break
            if kind == "cursor":
                follower = client.follow(f"{run}/chunks/", start=follower.cursor)
    numbers = [it.number if hasattr(it, "number") else int(it.id.split("/")[-1]) for it in got]
    assert sorted(numbers) == list(range(count))


def test_ctrl_c_at_any_step_skips_no_piece_of_a_stream(client, run):
    client.put(f"{run}/0", data := os.urandom(1000))
    for step in range(1, 20):
        stream, pieces = client.stream(f"{run}/0"), []
        with ctrl_c_at(step):
            pieces.append(next(stream))
        assert b"".join([*pieces, *stream]) == data


STREAM = """
import signal
client = chunkcast.Client(timeout=60)
client.put(f"{run}/movie", data := os.urandom(70 << 20))
signal.signal(signal.SIGALRM, signal.default_int_handler)
for _ in range(5):
    pieces = [next(stream := client.stream(f"{run}/movie"))]
    time.sleep(0.3)  # The next piece is read ahead, so the wait for it is short.
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.0001)
        pieces.append(next(stream))
        time.sleep(60)
    except KeyboardInterrupt:
        try:
            assert b"".join([*pieces, *stream]) == data
        except chunkcast.Closed:
            pass
"""


def test_a_stream_that_was_interrupted_in_its_wait_is_whole_or_raises(python):
    assert python(STREAM) == ""


MANY = """
import signal
client, handled = chunkcast.Client(timeout=60), []
client.put(f"{run}/0", bytes(4 << 20))
signal.signal(signal.SIGALRM, lambda *_: handled.append(1))
signal.setitimer(signal.ITIMER_REAL, 0.0001, 0.0001)
client.get_many([f"{run}/0"] * 50)
signal.setitimer(signal.ITIMER_REAL, 0)
assert len(handled) >= 25, len(handled)
"""


def test_get_many_runs_handlers_between_its_files(python):
    assert python(MANY) == ""


EVERY_CALL = """
import atexit, contextlib, io, itertools, signal, threading, fsspec
from interrupting import ctrl_c_at

client, id = chunkcast.Client(timeout=60), f"{run}/chunks/0"
client.put(f"{run}-old/0", b"x")
fs = fsspec.filesystem("chunkcast", client=client)
series = chunkcast.Series.create(client, f"{run}/series")

def write(writer, name):
    with writer:
        writer.put(name, b"x")
        writer.flush()
    return writer.progress.acknowledged == 1 and writer.take_failed() == writer.abandon() == []

def work():
    with client.follow(series.run, group=(group := os.urandom(8).hex())) as worker:
        (delivery := next(worker)).ack()
        worker.flush()
    client.forget_group(series.run, group)
    return delivery.modules == [b"x"]

CALLS = [
    lambda: client.put(id, b"x"),
    lambda: client.upload(id, io.BytesIO(b"x")),
    lambda: write(client.writer(), id),
    lambda: client.get(id) == b"x",
    lambda: client.get_into(id, bytearray(1)) == 1,
    lambda: client.get_many([id]) == [b"x"],
    lambda: client.get_many_into([id], bytearray(1)) == [],
    lambda: client.download(id, "copy") or open("copy").read() == "x",
    lambda: list(client.stream(id)) == [b"x"],
    lambda: client.locate(id).size == 1,
    lambda: [it.id for it in client.list(f"{run}/chunks/")] == [id],
    lambda: next(client.follow(f"{run}/chunks/")).id == id,
    lambda: len(client.runs(run)) == 2,
    lambda: client.groups(f"{run}/chunks") == [],
    lambda: client.retire(f"{run}-old") is None,
    lambda: client.status().servers_up,
    lambda: write(series.writer(), 0),
    lambda: series.end(1) or series.ended() == 1,
    lambda: series.get(0) == b"x" and series.read([0]) == [b"x"],
    lambda: series.read_into([0], bytearray(1)) == [],
    lambda: series.newest() == 0 and series.missing() == [],
    lambda: list(series.follow()) == [(0, [b"x"])],
    work,
    lambda: fs.pipe(id, b"x") or fs.cat(id) == b"x",
]

def call_all():
    for place, call in enumerate(CALLS):
        assert call(), place

def repeat(call, stop):
    while not stop.is_set():
        assert call()

def signals():
    for call in CALLS:
        for step in itertools.count(1):
            with ctrl_c_at(step) as ctrl_c:
                assert call()
            if not ctrl_c.came:
                break

def forks():
    for call in CALLS:
        thread = threading.Thread(target=repeat, args=(call, stop := threading.Event()))
        thread.start()
        time.sleep(0.01)
        if not (child := os.fork()):
            signal.alarm(100)
            sys.exit(not call())
        stop.set()
        thread.join()
        assert os.waitpid(child, 0)[1] == 0

def until_the_exit(call):
    # The exit closes every worker, which then says that it has left its group.
    with contextlib.suppress(*[chunkcast.BadInput, StopIteration] * (call is work)):
        repeat(call, threading.Event())

def exits():
    atexit.register(call_all)
    for call in CALLS:
        threading.Thread(target=until_the_exit, args=[call], daemon=True).start()

call_all()
globals()[sys.argv[1]]()
"""


@pytest.mark.parametrize("event", ["signals", "forks", "exits"])
def test_every_call_gives_its_answer_beside(python, event):
    assert python(EVERY_CALL, event) == ""


BUSY_FORKS = """
import signal
client = chunkcast.Client(timeout=60)
with client.writer() as writer:
    for turn in range(1000):
        for number in range(200 - writer.progress.pending):
            writer.put(f"{run}/{turn}/{number}", b"%8d" % number)
        if not (child := os.fork()):
            signal.alarm(30)
            chunkcast._native.may_be_remote(0)
            os._exit(0)
        assert os.waitpid(child, 0)[1] == 0
"""


def test_a_child_that_is_forked_beside_a_busy_writer_does_not_hang(python, own_cluster):
    assert python(BUSY_FORKS, cluster=own_cluster) == ""


INHERITED = """
def keeps_the_globals_alive(): pass
with chunkcast.Client(timeout=60).writer() as writer:
    writer.put(f"{run}/0", b"x")
if child := os.fork():
    assert os.waitpid(child, 0)[1] == 0
"""


def test_a_child_that_inherits_a_writer_exits_well(python):
    assert python(INHERITED) == ""


DRAFTS = """
import fsspec, gzip
fs = fsspec.filesystem("chunkcast", timeout=60)
with fs.transaction, fs.open(f"{run}/0", "w", compression="gzip") as file:
    file.write("before")
    if not (child := os.fork()):
        sys.exit()
    assert os.waitpid(child, 0)[1] == 0
    file.write(" and after")
assert gzip.decompress(fs.cat(f"{run}/0")) == b"before and after"
"""


def test_a_childs_exit_leaves_its_parents_drafts_alone(python):
    assert python(DRAFTS) == ""


CHILDREN = """
import functools, multiprocessing, threading

@functools.cache
def writer():
    return chunkcast.Client(timeout=60, rate_limit_mbit=20).writer()

def put(number):
    writer().put(f"{run}/{number}", bytes(500_000))

def put_late():
    threading.main_thread().join()
    for number in range(4):
        put(number)

def start_thread():
    threading.Thread(target=put_late).start()

if __name__ == "__main__":
    context = multiprocessing.get_context(sys.argv[2])
    if sys.argv[1] == "pool":
        with context.Pool(2) as pool:
            pool.map(put, range(4))
    else:
        context.Process(target=start_thread).start()
"""


@pytest.mark.parametrize("method", ["fork", "forkserver", "spawn"])
@pytest.mark.parametrize("child", ["pool", "thread"])
def test_a_childs_frames_are_stored(python, client, run, child, method):
    assert python(CHILDREN, child, method) == ""
    assert len(list(client.list(f"{run}/"))) == 4


def test_a_pools_worker_reports_the_frames_that_fail(python, client, run):
    client.put(f"{run}/3", b"other bytes")
    assert "DROPPED 1 unacknowledged frames" in python(CHILDREN, "pool", "fork")


NEW_STDERR = """
import atexit, subprocess
if len(sys.argv) == 1:
    # The handler must be older than the package's, to run after it.
    first = "import atexit, sys; atexit.register(lambda: setattr(sys, 'stderr', sys.__stderr__))"
    line = [sys.executable, "-c", first + "; exec(open('program.py').read())", "again"]
    sys.exit(subprocess.call(line))
writer = chunkcast.Client(timeout=60).writer()
writer.put(f"{run}/0", b"x")
"""


def test_a_later_exit_handler_does_not_undo_the_status(python, client, run):
    client.put(f"{run}/0", b"other bytes")
    assert "DROPPED 1" in python(NEW_STDERR, status=120)


def test_os_exit_reports_the_frames_that_time_out(python):
    put = "chunkcast.Client(rate_limit_mbit=1).writer().put(f'{run}/0', bytes(30 << 20))"
    assert "DROPPED 1" in python(f"{put}; os._exit(0)", status=120)


SLOW_PUT = (
    "chunkcast.Client(rate_limit_mbit=1, timeout=60).writer().put(f'{run}/0', bytes(1 << 18))"
)


def test_os_exit_waits_for_frames_only_after_success(python, client, run):
    assert "DROPPED 1" in python(f"{SLOW_PUT}; os._exit(3)", status=3)
    python(f"{SLOW_PUT}; os._exit(0)")
    assert client.get(f"{run}/0") == bytes(1 << 18)


@pytest.mark.xfail(strict=True, reason="the buffer is in memory, and SIGKILL runs no handler")
def test_frames_outlast_sigkill(python, client, run):
    put = "chunkcast.Client(rate_limit_mbit=1).writer().put(f'{run}/0', bytes(30 << 20))"
    assert python(f"{put}; os.kill(os.getpid(), 9)", status=-9) or list(client.list(f"{run}/"))


FULL_BUFFER = """
import contextlib, re
def peak():
    return int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1]) << 10
series = chunkcast.Series.create(chunkcast.Client(timeout=60, rate_limit_mbit=1), run)
writer, frame = series.writer(buffer_bytes=256 << 20, timeout=1), bytearray(b"x" * (4 << 20))
before = peak()
with contextlib.suppress(chunkcast.BufferFull):
    for number in range(100):
        writer.put(number, frame, wait=0)
time.sleep(2)
grown = peak() - before
writer.abandon()
assert grown < 384 << 20, grown >> 20
"""


def test_a_series_writer_keeps_to_its_buffer(python):
    assert python(FULL_BUFFER) == ""
