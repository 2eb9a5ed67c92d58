"""Followers and workers wait for missing frames only while they could hear of them."""

import threading
import time

import pytest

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
