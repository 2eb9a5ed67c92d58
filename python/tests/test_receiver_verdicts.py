"""Which series and which run a message belongs to, and when a series may be called complete."""

import json
import shutil
import subprocess
import time
import uuid
from contextlib import contextmanager
from types import SimpleNamespace

import cbor2
import pytest
import zmq
from test_detector import detector, image, message, ports, receiving  # noqa: F401
from test_receiver_faults import (
    BadDisk,
    await_acknowledged,
    await_complete,
    send,
    series,
    with_library,
)
from test_stream_v1 import join_whole, part, parts_of


def v1_series(number, images, pixels=b"pixels"):
    header = [part("dheader", series=number), json.dumps(dict(nimages=images, ntrigger=1)).encode()]
    frames = [[part("dimage", series=number, frame=it), b"{}", pixels] for it in range(images)]
    return [header, *frames, [part("dseries_end", series=number)]]


def send_v1(push, messages):
    for parts in messages:
        push.send_multipart(parts)


def last_verdicts(receiver):
    """Stops it, and gives the verdicts that have not been read."""
    receiver.stop()
    return [json.loads(line) for line in receiver.process.stdout]


def await_true(condition, seconds=60):
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


@contextmanager
def booted(port):
    """A detector, from one start until it is shut down."""
    with zmq.Context() as context, context.socket(zmq.PUSH) as push:
        push.linger = push.sndhwm = 0
        push.bind(f"tcp://127.0.0.1:{port}")
        yield push


@pytest.fixture
def line(detector, cluster, run, tmp_path):  # noqa: F811
    """A detector, and receivers for it that have one run and one spool."""
    (push, port), spool = detector, tmp_path / "spool"

    def start(*options, on=cluster, run=run):
        return receiving(on, port, run, spool, *options)

    return SimpleNamespace(push=push, port=port, spool=spool, receiving=start)


def evict_out_of_reach(cluster, series, tmp_path):
    cluster.command("archive", series, tmp_path / "tape")
    cluster.command("evict", series, "--yes")
    shutil.rmtree(tmp_path / "tape")


def test_a_sealed_series_lends_its_verdict_to_no_other(line, cluster, run):
    with line.receiving("--series", "1") as receiver:
        send(line.push, series(1, 3))
        assert receiver.process.wait() == 0
    cluster.command("seal", f"{run}/1-X")
    start, *_, end = series(1, 3)
    # The second receiver gets nothing that differs from the sealed series, as one of several may.
    for share in ([start, image(0, value=7), end], [start, end]):
        with line.receiving() as receiver:
            send(line.push, share)
            await_acknowledged(receiver, len(share))
            assert not last_verdicts(receiver)[-1]["complete"]


def test_a_series_that_is_sealed_midway_gets_its_verdict_at_its_end(line, cluster, run):
    with line.receiving("--series", "1") as receiver:
        send(line.push, series(1, 4)[:3])
        await_acknowledged(receiver, 3)
        cluster.command("seal", f"{run}/1-X")
        send(line.push, series(1, 4)[3:])
        assert receiver.process.wait(60) == 3


def test_a_series_that_is_sealed_just_before_its_end_is_complete(line, cluster, run):
    with line.receiving("--series", "1") as receiver:
        send(line.push, series(1, 2)[:3])
        await_acknowledged(receiver, 3)
        cluster.command("seal", f"{run}/1-X")
        line.push.send(message("end"))
        assert receiver.process.wait(60) == 0


def test_messages_of_an_evicted_series_are_kept_without_its_archive(
    line, cluster, client, run, tmp_path
):
    with line.receiving() as receiver:
        send(line.push, series(1, 4)[:3])
        await_acknowledged(receiver, 3)
        evict_out_of_reach(cluster, f"{run}/1-X", tmp_path)
        send(line.push, series(1, 4)[3:])
        await_acknowledged(receiver, 6)
        assert (receiver.verdict()["complete"], receiver.stop()) == (False, 3)
    assert {client.get(it.id) for it in client.list(f"{run}/late-")} == set(series(1, 4)[3:])
    client.retire(run)


def test_a_short_series_that_is_evicted_troubles_no_later_receiver(
    line, cluster, client, run, tmp_path
):
    with line.receiving() as receiver:
        send(line.push, [*series(1, 4)[:3], message("end")])
        assert not receiver.verdict()["complete"]
        evict_out_of_reach(cluster, f"{run}/1-X", tmp_path)
        assert (last_verdicts(receiver), receiver.process.wait()) == ([], 3)
    with line.receiving("--series", "1") as receiver:
        send(line.push, series(2, 1))
        assert receiver.process.wait() == 0
    client.retire(run)


@pytest.mark.parametrize("is_sealed", [False, True])
def test_the_spool_of_one_run_is_never_stored_within_the_next(line, own_cluster, is_sealed):
    with line.receiving("--host", "writer:0", on=own_cluster, run="first") as receiver:
        send(line.push, series(1, 1))
        await_acknowledged(receiver, 3)
        receiver.await_metric("spool_messages", 0)
        own_cluster.dev("fault", "partition", "writer:0")
        send(line.push, series(2, 1))
        await_true(lambda: len(list(line.spool.rglob("*.message"))) == 3)
    own_cluster.dev("heal")
    if is_sealed:
        own_cluster.command("seal", "first")
    left = set(line.spool.rglob("*.message"))
    with line.receiving("--series", "1", on=own_cluster, run="next") as receiver:
        send(line.push, series(3, 1))
        receiver.process.wait()
        assert [it["series"] for it in last_verdicts(receiver)] == ["next/3-X"]
    assert set(line.spool.rglob("*.message")) & left == (left if is_sealed else set())
    with own_cluster.connect() as client:
        assert len(list(client.list("next/"))) == 3
        assert len(list(client.list("first/2-X/"))) == (0 if is_sealed else 3)
    if not is_sealed:
        with line.receiving(on=own_cluster, run="first") as receiver:
            await_complete(receiver, "first/2-X")


def test_a_short_series_from_the_spool_of_another_run_is_called_incomplete(line, own_cluster):
    with line.receiving("--host", "writer:0", on=own_cluster, run="first") as receiver:
        receiver.await_log("connected")
        own_cluster.dev("fault", "partition", "writer:0")
        send(line.push, series(1, 4)[:3])
        await_true(lambda: len(list(line.spool.rglob("*.message"))) == 3)
        await_true(lambda: any(it.stat().st_size for it in line.spool.rglob("*.series")))
    own_cluster.dev("heal")
    with line.receiving(on=own_cluster, run="next") as receiver:
        receiver.await_metric("lost_recently", 1)
        found = [(it["series"], it["complete"], it["images"]) for it in last_verdicts(receiver)]
        assert (found, receiver.process.wait()) == ([("first/1-X", False, 2)], 3)


# Spooled messages take seconds to open, as they do behind many others.
LATE_MESSAGES = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>

int open64(const char *path, int flags, int mode) {
    if (strstr(path, ".message")) sleep(3);
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""


def test_no_series_is_called_complete_before_its_spooled_messages(line, own_cluster, tmp_path):
    with line.receiving("--host", "writer:0", on=own_cluster) as receiver:
        send(line.push, series(1, 1))
        assert receiver.verdict()["complete"]
        receiver.await_metric("spool_messages", 0)
        await_true(lambda: not any(line.spool.rglob("*.series")))
        own_cluster.dev("fault", "partition", "writer:0")
        line.push.send(image(0, value=7))
        await_true(lambda: any(line.spool.rglob("*.message")) and any(line.spool.rglob("*.series")))
    own_cluster.dev("heal")
    with line.receiving(on=with_library(own_cluster, tmp_path, LATE_MESSAGES)) as receiver:
        verdict = receiver.verdict()
    assert (verdict["complete"], verdict["conflicts"]) == (False, 1)


@pytest.mark.parametrize("stray", [2, -1], ids=["image", "end"])
def test_a_stray_of_the_last_series_leaves_the_next_whole(line, run, stray):
    aborted, whole = v1_series(1, 4), v1_series(2, 4)
    sent = [*aborted[:2], aborted[-1], whole[0], aborted[stray], *whole[1:]]
    with line.receiving() as receiver:
        send_v1(line.push, sent)
        await_acknowledged(receiver, len(sent))
        verdicts = last_verdicts(receiver)
    assert [it["complete"] for it in verdicts if it["series"].startswith(f"{run}/2-")] == [True]


@pytest.mark.parametrize("taken", [0, 2])
def test_images_join_no_series_from_before_the_detectors_restart(
    cluster,
    run,
    ports,  # noqa: F811
    tmp_path,
    taken,
):
    with receiving(cluster, ports[0], run, tmp_path) as receiver:
        with booted(ports[0]) as push:
            send_v1(push, v1_series(1, 4, b"old")[: 1 + taken])
            await_acknowledged(receiver, 1 + taken)
        with booted(ports[0]) as push:
            send_v1(push, v1_series(1, 4, b"new")[1 + taken :])
            await_acknowledged(receiver, 6)
        verdicts = {it["series"]: it["complete"] for it in last_verdicts(receiver)}
    assert list(verdicts.values()) == [False, False]


@pytest.mark.parametrize("ending", ["stopped", "killed", "killed after the end"])
def test_a_header_takes_first_images_from_the_next_receiver_only_after_a_clean_stop(
    line, cluster, client, run, tmp_path, ending
):
    header, *images, end = v1_series(1, 4)
    early = [header, end] if ending == "killed after the end" else [header]
    disk = BadDisk(tmp_path)
    with disk.receiving(cluster, line.port, run) as receiver:
        send_v1(line.push, early)
        await_acknowledged(receiver, len(early))
        if ending == "stopped":
            receiver.stop()
    with disk.receiving(cluster, line.port, run) as receiver:
        receiver.await_log("connected")
        send_v1(line.push, [*images, end])
        await_acknowledged(receiver, 5)
        verdicts = last_verdicts(receiver)
    assert any(it["complete"] for it in verdicts) == (ending == "stopped")
    parts = parts_of(client, f"{run}/1-v1-")
    assert sorted(map(len, parts.values())) == ([6] if ending == "stopped" else [len(early), 5])
    if ending != "stopped":
        join_whole(cluster, parts, f"{run}/joined")


def test_a_late_image_0_is_joined_to_its_series_after_a_clean_restart(line, cluster, client, run):
    header, first, second, *rest = v1_series(1, 3)
    for share in ([header, second], [first, *rest]):
        with line.receiving() as receiver:
            receiver.await_log("connected")
            send_v1(line.push, share)
            await_acknowledged(receiver, len(share))
            assert [it["complete"] for it in last_verdicts(receiver)] == [False]
    join_whole(cluster, parts_of(client, f"{run}/1-v1-"), f"{run}/joined")


HALVES = v1_series(1, 4, b"old")[:3], v1_series(1, 4, b"new")[3:]


@pytest.fixture
def across_a_restart(cluster, run, ports, tmp_path):  # noqa: F811
    """Gives the verdicts on two halves. Between them the detector restarts, with no receiver."""

    def receive(*options, spools=("spool", "spool")):
        verdicts, port = [], ports[0]
        for half, spool in zip(HALVES, spools, strict=True):
            with (
                booted(port) as push,
                receiving(cluster, port, run, tmp_path / spool, *options) as it,
            ):
                send_v1(push, half)
                await_acknowledged(it, 3)
                verdicts += last_verdicts(it)
        return verdicts

    return receive


def assert_halves_are_apart(client, run, verdicts):
    assert [(it["complete"], it["images"]) for it in verdicts] == [(False, 2)] * 2
    parts = parts_of(client, f"{run}/")
    assert set(parts) == {it["series"] for it in verdicts}
    halves = [["000000", "000001", "start"], ["000002", "000003", "end"]]
    assert sorted(map(sorted, parts.values())) == halves


@pytest.mark.parametrize("options", [[], ["--shared"]], ids=["alone", "shared"])
@pytest.mark.parametrize("second_spool", ["spool", "another"])
def test_images_join_no_series_from_before_a_restart_that_no_receiver_saw(
    across_a_restart, client, run, options, second_spool
):
    assert_halves_are_apart(client, run, across_a_restart(*options, spools=("spool", second_spool)))


def test_images_join_no_shared_series_of_an_earlier_release(line, client, run):
    client.put(f"{run}/1-v1/start", cbor2.dumps(HALVES[0][0]))
    with line.receiving("--shared") as receiver:
        send_v1(line.push, HALVES[1])
        await_acknowledged(receiver, 3)
    assert parts_of(client, f"{run}/1-v1/") == {f"{run}/1-v1": {"start"}}


def test_no_shared_series_is_complete_across_a_restart_of_its_detector(
    cluster,
    client,
    run,
    ports,  # noqa: F811
    tmp_path,
):
    with receiving(cluster, ports[0], run, tmp_path, "--shared") as receiver:
        for count, half in enumerate(HALVES, 1):
            with booted(ports[0]) as push:
                send_v1(push, half)
                await_acknowledged(receiver, 3 * count)
        verdicts = last_verdicts(receiver)
    assert_halves_are_apart(client, run, verdicts)


def test_images_from_the_spool_of_an_earlier_release_bring_their_mark_with_them(
    line, cluster, client, run
):
    """A kill or a bad disk may leave any part of a spool. Here that is the images."""
    with line.receiving() as receiver:
        send_v1(line.push, HALVES[0])
        await_acknowledged(receiver, 3)
        [name] = [it["series"] for it in last_verdicts(receiver)]
    [folder] = line.spool.glob("*/0")
    for index, parts in enumerate(HALVES[1][:2], 2):
        id, message = f"{name}/{index:06}.resumed".encode(), cbor2.dumps(parts)
        checksum = digest(cluster, run, id + bytes.fromhex(digest(cluster, run, message)))[:32]
        (folder / f"{index:020}-{checksum}.message").write_bytes(id + b"\n" + message)
    with line.receiving() as receiver:
        await_acknowledged(receiver, 2)
        verdict = last_verdicts(receiver)[-1]
    assert (verdict["images"], verdict["resumed"], verdict["complete"]) == (4, True, False)
    assert parts_of(client, f"{name}/") == {
        name: {"start", "resumed", *map("{:06}".format, range(4))}
    }


def digest(cluster, run, content):
    """The hash that the spool uses is that of a chunk."""
    id = f"{run}/hashed/{uuid.uuid4().hex}"
    cluster.command("put", id, "-", input=content)
    return json.loads(cluster.command("ls", id, "--json"))[0]["digest"]


def test_an_end_that_comes_again_to_the_next_receiver_is_no_series(line, run):
    for sent in (v1_series(1, 2), v1_series(1, 2)[-1:] + v1_series(2, 2)):
        with line.receiving("--series", "1") as receiver:
            receiver.await_log("connected")
            send_v1(line.push, sent)
            assert receiver.process.wait() == 0
            assert len(last_verdicts(receiver)) == 1


def test_a_series_goes_on_beside_a_spool_that_is_slow_to_open(line, cluster, client, run, tmp_path):
    disk, sent = BadDisk(tmp_path), v1_series(1, 4)
    with disk.receiving(cluster, line.port, run) as receiver:
        send_v1(line.push, sent[:3])
        await_acknowledged(receiver, 3)
        receiver.stop()
    disk.suffer("open")
    with disk.receiving(cluster, line.port, run) as receiver:
        receiver.await_log("connected")
        send_v1(line.push, sent[3:])
        await_true(lambda: receiver.metric("received_total"))
        disk.suffer("")
        await_acknowledged(receiver, 3)
        assert [(it["complete"], it["images"]) for it in last_verdicts(receiver)] == [(True, 4)]
    assert list(map(len, parts_of(client, f"{run}/1-v1-").values())) == [6]


def test_missing_takes_no_conflict_for_a_frame_and_names_all_that_a_bare_start_lacks(
    cluster, client, run
):
    def missing():
        line = [cluster.binary, "ls", run, "--missing", "--expect", "0-2"]
        done = subprocess.run(line, env=cluster.env, capture_output=True, text=True)
        return done.returncode, done.stdout, "mixture" in done.stderr

    client.put(f"{run}/start", b"x")
    assert missing() == (3, "0-2\n", False)
    for name in ["000000", "000001", "000002", f"000002.conflict-{'a' * 30}77"]:
        client.put(f"{run}/{name}", b"x")
    assert missing() == (0, "", True)
