"""Followers and workers wait for missing frames only while they could hear of them."""

import subprocess
import threading
import time

import pytest
from conftest import running

import chunkcast

TIMEOUT = 8


@pytest.mark.parametrize("kind", ["follower", "worker"])
def test_time_with_no_answer_does_not_use_up_the_wait_for_a_late_frame(cluster, client, run, kind):
    series = chunkcast.Series.create(client, run)

    def put(number):
        with series.writer() as writer:
            writer.put(number, b"frame")

    series.end(2)
    put(0)
    late, numbers = threading.Timer(1.5, put, [1]), []
    with cluster.connect(timeout=TIMEOUT) as own:
        is_worker = kind == "worker"
        for it in (
            own.follow(run, group="all") if is_worker else chunkcast.Series(own, run).follow()
        ):
            numbers.append(it.number)
            if is_worker:
                it.ack()
            if it.number == 0:
                time.sleep(TIMEOUT + 0.5)
                late.start()
    late.join()
    assert numbers == [0, 1]


def test_a_worker_that_is_seldom_polled_ends_without_a_missing_frame(cluster, client, run):
    chunkcast.Series.create(client, run).end(1)
    with cluster.connect(timeout=TIMEOUT) as own, own.follow(run, group="all") as worker:
        for _ in range(2 * TIMEOUT):
            if worker.poll(0) is None and worker.has_ended:
                break
            time.sleep(1.1)
        assert worker.has_ended


def test_a_group_ends_beside_a_malformed_pack(cluster, client, run):
    chunkcast.Series.create(client, run, block_frames=1).end(1)
    client.put(f"{run}/series.pack.000000000000000.000.000000", b"junk")
    with cluster.connect(timeout=TIMEOUT) as own, own.follow(run, group="all") as worker:
        with pytest.raises(chunkcast.Malformed):
            list(worker)
        assert list(worker) == []


def test_the_wait_does_not_run_while_too_few_servers_are_up_for_a_write(tmp_path):
    with running(tmp_path / "cluster", servers=3) as cluster:
        for line in ("create run", "end run 2", "put run 0 -"):
            cluster.command("series", *line.split(), "--timeout", 60)
        line = [cluster.binary, "series", "follow", "run", "--timeout", str(TIMEOUT)]
        with subprocess.Popen(line, env=cluster.env, stdout=subprocess.PIPE) as follower:
            assert follower.stdout.readline() == b"0\n"
            cluster.dev("fault", "kill", "non_leaders:1", "--for", TIMEOUT + 3)
            cluster.command("series", "put", "run", 1, "-", "--timeout", 60)
            assert follower.stdout.read() == b"1\n"
