"""Groups of followers, on real clusters."""

import itertools
import json
import multiprocessing
import os
import random
import shutil
import signal
import subprocess
import sys
import time
import warnings
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import PATIENCE, Cluster

import chunkcast
from chunkcast import Client, Series


def reader_of(cluster: Cluster, timeout: float = PATIENCE) -> Client:
    return cluster.connect(key=cluster.folder / "keys/reader.key", timeout=timeout)


def put_chunks(client: Client, run: str, indices: range) -> list[str]:
    ids = [f"{run}/{index:06}" for index in indices]
    with client.writer() as writer:
        for id in ids:
            writer.put(id, id.encode())
            writer.put(f"{run}0/{id}", b"another run's")
    return ids


def part(number: int, module: int) -> bytes:
    return f"{number}.{module}".encode()


def drain(worker: chunkcast.Worker) -> list[chunkcast.Delivery]:
    deliveries = list(iter(worker.poll, None))
    for delivery in deliveries:
        delivery.ack()
    return deliveries


def eventually(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def test_slow_workers_with_readers_keys_share_chunks_exactly_once(cluster, client, run):
    ids, done = put_chunks(client, run, range(100)), []

    def work(_: int) -> int:
        count = 0
        with reader_of(cluster).follow(run, group="spots") as worker:
            while len(done) < 200:
                if delivery := worker.poll(0.1):
                    time.sleep(0.03)
                    done.append((delivery.id, delivery.redelivered))
                    delivery.ack()
                    count += 1
        return count

    with ThreadPoolExecutor(4) as pool:
        counts = pool.map(work, range(4))
        ids += put_chunks(client, run, range(100, 200))
        assert all(counts)
    assert sorted(done) == [(id, False) for id in ids]


def test_progress_outlasts_the_workers_and_the_cluster(own_cluster):
    with own_cluster.connect() as client:
        ids = put_chunks(client, "run", range(300))
        with client.follow("run", group="spots") as worker:
            deliveries = [next(worker) for _ in range(100)]
            for delivery in deliveries[::2]:
                delivery.ack()
    own_cluster.dev("down")
    own_cluster.dev("up")
    with own_cluster.connect() as client, client.follow("run/", group="spots") as worker:
        rest = drain(worker)
    assert sorted(it.id for it in deliveries[::2] + rest) == ids
    assert {it.id for it in deliveries[1::2]} <= {it.id for it in rest if it.redelivered}


@pytest.mark.parametrize("lost_voters", [0, 3, 5])
def test_a_group_goes_on_in_an_evicted_run_and_after_a_recovery(own_cluster, tmp_path, lost_voters):
    client = own_cluster.connect()
    wanted = {"run": put_chunks(client, "run", range(50)), "series": list(range(50))}
    with Series.create(client, "series", block_frames=8).writer() as writer:
        for number in range(50):
            writer.put(number, part(number, 0))

    def work(run: str, count: int | None) -> list:
        with reader_of(own_cluster).follow(run, group="g") as worker:
            return [it.ack() or it.id or it.number for it in itertools.islice(worker, count)]

    before = {run: work(run, 20) for run in wanted}
    for run in wanted:
        own_cluster.command("archive", run, tmp_path / "tape")
        own_cluster.command("evict", run, "--yes", "--timeout", PATIENCE)
    if lost := [it["name"] for it in own_cluster.servers() if it["voter"]][:lost_voters]:
        own_cluster.dev("fault", "wipe", ",".join(lost))
        for name in lost:
            own_cluster.dev("start", name)
        own_cluster.command("recover", "--yes", "--servers=8", "--adopt=", "--lost", ",".join(lost))
    for run, frames in wanted.items():
        done = before[run] + work(run, None)
        assert sorted(set(done) if lost else done) == frames


def test_groups_are_apart_and_can_be_listed_and_forgotten(client, run):
    old = put_chunks(client, run, range(3))
    with client.follow(run, group="a") as a, client.follow(run, group="b", start="newest") as b:
        new = put_chunks(client, run, range(3, 5))
        assert [sorted(it.id for it in drain(worker)) for worker in (a, b)] == [old + new, new]
    assert client.groups(run) == [chunkcast.Group(run, name, False, 0, 0, False) for name in "ab"]
    client.forget_group(run, "a")
    with client.follow(run, group="a") as a, client.follow(run, group="b") as b:
        assert (len(drain(a)), len(drain(b))) == (5, 0)
    with pytest.raises(chunkcast.BadInput, match="has left"):
        a.poll()
    for wrong in [{"group": ""}, {"group": "x" * 65}, {"group": "a", "patience": 0}]:
        with pytest.raises(chunkcast.BadInput):
            client.follow(run, **wrong)
    client.retire(run)
    assert client.groups(run) == []
    with pytest.raises(chunkcast.Retired):
        client.follow(run, group="a")


def test_a_limited_key_works_only_in_the_groups_of_its_own_runs(cluster, client, run):
    ids = put_chunks(client, run, range(3))
    cluster.command("keys", "issue", "reader", "--name", run, "--prefix", run)
    limited = cluster.connect(key=cluster.folder / f"keys/{run}.key")
    with limited.follow(run, group="g") as worker, client.follow(f"{run}0", group="g"):
        assert sorted(it.id for it in drain(worker)) == ids
    with pytest.raises(chunkcast.Denied):
        limited.forget_group(f"{run}0", "g")


def test_the_loop_ends_with_a_sealed_run_but_not_while_a_worker_is_busy(cluster, client, run):
    ids = put_chunks(client, run, range(20))
    cluster.command("seal", run)
    with client.follow(run, group="g") as first, client.follow(run, group="g") as second:
        held = next(first)
        done = drain(second)
        assert second.poll(2.5) is None and not second.has_ended
        first.close()
        assert [it.id for it in second] == [held.id] and second.has_ended
    assert sorted(it.id for it in [held, *done]) == ids


def test_workers_that_wait_for_a_series_get_each_whole_frame_once(cluster, client, run):
    """Racing writers put the modules in any order, and two frames never get all of theirs."""
    workers = [reader_of(cluster, timeout=3).follow(run, group="spots") for _ in range(3)]

    def work(worker: chunkcast.Worker) -> list[int]:
        numbers = []
        with worker:
            for delivery in worker:
                assert delivery.modules == [part(delivery.number, module) for module in range(2)]
                numbers.append(delivery.number)
                delivery.ack()
        return numbers

    def write(seed: int) -> None:
        series = Series.create(client, run, modules=2, hosts=2, turn_frames=3, block_frames=50)
        parts = [(number, module) for number in range(2000) for module in range(2)]
        parts = [it for it in parts if it not in [(7, 0), (1500, 1)]]
        rng = random.Random(seed)
        parts.sort(key=lambda it: it[0] + rng.uniform(0, 300))
        with series.writer() as writer:
            for count, (number, module) in enumerate(parts):
                writer.put(number, part(number, module), module=module)
                time.sleep(0.02 * (count % 100 == 0))

    with ThreadPoolExecutor(5) as pool:
        shares = pool.map(work, workers)
        list(pool.map(write, range(2)))
        Series(client, run).end(2000)
        assert sorted(sum(shares, [])) == [it for it in range(2000) if it not in (7, 1500)]


def test_a_worker_that_is_slower_than_the_patience_keeps_its_frame(client, run):
    put_chunks(client, run, range(1))
    with client.follow(run, group="g") as slow, client.follow(run, group="g", patience=3) as idle:
        delivery = next(slow)
        assert idle.poll(6) is None
        delivery.ack()
        slow.flush()


def test_the_exit_closes_a_worker(cluster, client, run):
    put_chunks(client, run, range(5))
    program = f"""import chunkcast
frame = next(chunkcast.Client(timeout=60).follow("{run}", group="g"))
frame.ack()"""
    subprocess.run([sys.executable, "-I", "-c", program], env=cluster.env, check=True)
    assert [it.workers for it in client.groups(run)] == [0]
    with client.follow(run, group="g") as worker:
        assert len(drain(worker)) == 4


def log_frames(client: Client, log: Path, stop_with: int | None) -> None:
    warnings.simplefilter("ignore")
    with client.follow("run", group="spots", patience=3) as worker, open(log, "w", 1) as lines:
        for count, delivery in enumerate(worker):
            assert delivery.modules == [part(delivery.number, 0)]
            if stop_with and count == 100:
                os.kill(os.getpid(), stop_with)
            time.sleep(0.002)
            print(delivery.number, int(delivery.redelivered), file=lines)
            delivery.ack()


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_no_frame_is_lost_when_workers_die_or_pause_and_the_leader_is_killed(own_cluster, tmp_path):
    client, fork = own_cluster.connect(), multiprocessing.get_context("fork")
    series, fates = Series.create(client, "run"), [signal.SIGKILL, signal.SIGSTOP, None, None]
    logs = [tmp_path / f"{index}.log" for index in range(len(fates))]
    workers = [
        fork.Process(target=log_frames, args=(client, log, fate), daemon=True)
        for log, fate in zip(logs, fates, strict=True)
    ]
    try:
        for worker in workers:
            worker.start()
        eventually(lambda: [it.workers for it in client.groups()] == [4])
        with series.writer() as writer:
            for number in range(6000):
                writer.put(number, part(number, 0))
                if number == 3000:
                    eventually(lambda: not workers[0].is_alive())
                    own_cluster.dev("fault", "kill", "leader")
        series.end(6000)
        eventually(lambda: not workers[2].is_alive() and not workers[3].is_alive())
        numbers = {int(it.split()[0]) for log in logs for it in log.read_text().splitlines()}
        assert numbers == set(range(6000))
        os.kill(workers[1].pid, signal.SIGCONT)
        workers[1].join(PATIENCE)
        assert [it.exitcode for it in workers] == [-signal.SIGKILL, 0, 0, 0]
    finally:
        for worker in workers:
            worker.kill()
    lines = Counter(line for log in logs for line in log.read_text().splitlines())
    assert max(count for line, count in lines.items() if line.endswith(" 0")) == 1
    assert any(line.endswith(" 1") for line in lines)


def test_the_command_acknowledges_only_what_its_command_has_done(cluster, client, run):
    series = Series.create(client, run)
    with series.writer() as writer:
        for number in range(5):
            writer.put(number, b"frame %d\n" % number)
    series.end(5)
    follow = ["follow", run, "--group", "spots"]
    line = [cluster.binary, *follow, "--", "sh", "-c", '[ "$0" != 2 ] && cat']
    failed = subprocess.run(line, env=cluster.env, capture_output=True)
    assert (failed.returncode, failed.stdout) == (1, b"frame 0\nframe 1\n")
    assert json.loads(cluster.command("groups", run, "--json"))[0]["has_returned"]
    again = cluster.command(*follow, "--count", 1, "--json")
    assert json.loads(again) == {"number": 2, "redelivered": True}
    assert cluster.command(*follow) == b"3\n4\n"
    cluster.command("groups", run, "--forget", "spots")
    assert cluster.command(*follow).split() == [b"0", b"1", b"2", b"3", b"4"]


def test_a_group_that_is_older_than_its_series_passes_over_no_frame(client, run):
    with client.follow(run, group="g", start="newest") as early:
        with Series.create(client, run).writer() as writer:
            for number in range(5):
                writer.put(number, part(number, 0))
        with client.follow(run, group="g", start="newest") as late:
            assert sorted(it.number for it in drain(late) + drain(early)) == list(range(5))


def test_a_malformed_pack_takes_no_readable_frame_with_it(client, run):
    series, numbers, errors = Series.create(client, run, block_frames=8), [], 0

    def put(number: int) -> None:
        with series.writer() as writer:
            writer.put(number, part(number, 0))

    list(map(put, range(2)))
    # By its size it may have the first two frames, and the third.
    other = Series.create(client, f"{run}0", block_frames=8)
    with other.writer() as writer:
        writer.put(2, part(2, 0))
    pack = "series.pack.000000000000000.000.00000"
    client.put(f"{run}/{pack}2", bytes(client.locate(f"{run}0/{pack}0").size))
    list(map(put, range(3, 10)))
    with client.follow(run, group="g") as worker:
        while True:
            try:
                delivery = worker.poll()
            except chunkcast.Malformed:
                errors += 1
                continue
            if not delivery:
                break
            numbers.append(delivery.number)
    assert numbers == [0, 1, *range(3, 10)] and errors


@pytest.mark.parametrize("lost_voters", [3, 5])
@pytest.mark.filterwarnings("ignore:.*out of its group")
def test_live_workers_miss_nothing_across_a_recovery(own_cluster, lost_voters):
    client = own_cluster.connect()
    series = Series.create(client, "series", block_frames=8)
    wanted = {"run": [], "series": []}

    def write(numbers: range) -> None:
        wanted["run"] += put_chunks(client, "run", numbers)
        wanted["series"] += numbers
        with series.writer() as writer:
            for number in numbers:
                writer.put(number, part(number, 0))

    write(range(60))
    workers = {run: reader_of(own_cluster).follow(run, group="g") for run in wanted}
    done = {run: [next(workers[run]) for _ in range(30)][::2] for run in wanted}
    for run, worker in workers.items():
        list(map(chunkcast.Delivery.ack, done[run]))
        worker.flush()
    # Long enough for a checkpoint, from which the successor starts.
    time.sleep(6)
    lost = [it["name"] for it in own_cluster.servers() if it["voter"]][:lost_voters]
    own_cluster.dev("fault", "kill", ",".join(lost))
    for name in lost:
        shutil.rmtree(own_cluster.folder / name.replace(":", "-") / "data/voter")
    for name in lost:
        own_cluster.dev("start", name)
    own_cluster.command("recover", "--yes", "--servers=8")
    write(range(60, 100))
    for run, worker in workers.items():
        own_cluster.command("seal", run)
        with worker:
            done[run] += [it.ack() or it for it in worker]
        assert sorted({it.id or it.number for it in done[run]}) == wanted[run]


def test_a_file_whose_name_begins_like_a_pack_is_dealt_as_a_file(client, run):
    client.put(f"{run}/series.pack.gz", b"")
    with client.follow(run, group="g") as worker:
        assert [it.id for it in drain(worker)] == [f"{run}/series.pack.gz"]


def test_a_slow_worker_takes_little_of_a_burst_that_follows_a_trickle(client, run) -> None:
    series = Series.create(client, run, shape=(1,), block_frames=1024)
    with series.writer() as writer, client.follow(run, group="g") as slow:
        for number in range(3):
            writer.put(number, b"x")
            writer.flush()
            assert slow.poll(PATIENCE).number == number
            time.sleep(0.2)
        writer.put_block(3, memoryview(bytes(1021)).cast("B", (1021, 1)))
        writer.flush()
        assert slow.poll(PATIENCE).number == 3
        with client.follow(run, group="g") as other:
            delivery = other.poll(5)
            assert delivery and delivery.number <= 5


CHILDREN = """
import multiprocessing, sys, chunkcast
run, ending, kept = *sys.argv[1:], []
def work():
    worker = chunkcast.Client(timeout=60).follow(run, group="spots", patience=5)
    if ending != "collected":
        kept.append(worker)
    for _, frame in zip(range(5), worker):
        print(frame.id, flush=True)
        frame.ack()
forking = multiprocessing.get_context("fork")
for _ in range(4):
    if ending == "terminated":
        with forking.Pool(1) as pool:
            pool.apply(work)
    else:
        (child := forking.Process(target=work)).start()
        child.join()
"""


@pytest.mark.parametrize("ending", ["kept", "collected", "terminated"])
def test_a_childs_worker_keeps_its_acknowledgements(cluster, client, run, ending):
    ids = [f"{run}/{number:02}" for number in range(30)]
    for id in ids:
        client.put(id, b"x")
    cluster.command("seal", run)
    line = [sys.executable, "-I", "-c", CHILDREN, run, ending]
    done = subprocess.check_output(line, env=cluster.env, text=True).split()
    with client.follow(run, group="spots", patience=5) as worker:
        for frame in worker:
            done.append(frame.id)
            frame.ack()
    assert sorted(done) == ids


@pytest.mark.parametrize("first_worker_sees_it", [False, True])
def test_files_from_before_a_series_are_dealt_until_they_are_acknowledged(
    client, run, first_worker_sees_it
) -> None:
    files = put_chunks(client, run, range(3))
    with client.follow(run, group="g") as worker:
        assert next(worker).id in files
        with Series.create(client, run).writer() as writer:
            client.put(f"{run}/master", b"")
            writer.put(0, part(0, 0))
        if first_worker_sees_it:
            assert [next(worker).number for _ in range(3)] == [None, None, 0]
    with client.follow(run, group="g") as heir, client.follow(run, group="later") as later:
        assert Counter(it.id or it.number for it in drain(heir)) == Counter([*files, 0])
        assert [it.number for it in drain(later)] == [0]
    assert client.groups(run) == [
        chunkcast.Group(run, name, True, 0, 0, False) for name in ["g", "later"]
    ]


def test_a_worker_that_has_not_seen_the_series_takes_on_within_a_pack(client, run) -> None:
    with client.follow(run, group="g") as first, client.follow(run, group="g") as second:
        assert first.poll() is None and second.poll() is None
        with Series.create(client, run, shape=(1,)).writer() as writer:
            writer.put_block(0, memoryview(bytes(100)).cast("B", (100, 1)))
        dealt = [next(first), *drain(second), *drain(first)]
        assert sorted(it.number for it in dealt) == list(range(100))
