"""Every message that the receiver takes reaches the cluster or a synced spool."""

import itertools
import json
import os
import random
import re
import signal
import socket
import time
from contextlib import ExitStack, suppress

import cbor2
import pytest
import zmq
from test_detector import detector, image, message, ports, receiving  # noqa: F401
from test_receiver_faults import (
    BadDisk,
    await_acknowledged,
    await_complete,
    greet,
    header,
    send,
    series,
    with_library,
)
from test_receiver_verdicts import await_true, booted, line, v1_series  # noqa: F401
from test_stream_v1 import join_whole

CUT_OFF = ["--host", "writer:0", "--timeout", "2"]


def test_a_stop_moves_memory_to_a_spool_that_is_at_its_bound(line, own_cluster, run):  # noqa: F811
    with line.receiving(*CUT_OFF, "--spool-gb", "0.00001", on=own_cluster) as receiver:
        own_cluster.dev("fault", "partition", "writer:0")
        send(line.push, series(1, 20))
        receiver.await_metric("received_total", 22)
        receiver.process.terminate()
        assert receiver.process.wait(60) == 4
    own_cluster.dev("heal")
    with line.receiving("--spool-gb", "0.00001", on=own_cluster) as receiver:
        await_complete(receiver, f"{run}/1-X")


def test_a_stop_takes_all_that_the_detector_sent_before_it_learnt_of_it(
    cluster, client, run, tmp_path
):
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        receiving(cluster, listener.getsockname()[1], run, tmp_path) as receiver,
    ):
        with listener.accept()[0] as peer:
            greet(peer)
            receiver.await_log("connected")
            receiver.process.terminate()
            while peer.recv(4096):
                pass
            peer.sendall(b"".join(header(len(it)) + it for it in series(1, 3)))
        assert receiver.process.wait() == 0
    assert len(list(client.list(f"{run}/1-X/"))) == 5


def test_a_stop_in_a_slow_stream_does_not_leave_while_more_waits_in_the_socket(
    cluster, run, tmp_path
):
    large = header(65_627) + bytes(65_627)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        receiving(cluster, listener.getsockname()[1], run, tmp_path) as receiver,
        listener.accept()[0] as peer,
    ):
        greet(peer)
        receiver.await_log("connected")
        for count, it in enumerate(series(1, 4), 1):
            peer.sendall(header(len(it)) + it)
            receiver.await_metric("received_total", count)
            time.sleep(0.15)
        peer.sendall(large[:100])
        receiver.process.terminate()
        time.sleep(0.5)
        peer.sendall(large[100:] + large[:100])
        peer.settimeout(1)
        with pytest.raises(TimeoutError):
            list(iter(lambda: peer.recv(4096), b""))


def test_a_second_signal_leaves_a_stream_that_never_pauses_and_keeps_what_was_taken(
    line,  # noqa: F811
    client,
    run,
):
    line.push.sndtimeo = 100
    with line.receiving() as receiver:
        receiver.await_log("connected")
        await_true(lambda: line.push.poll(flags=zmq.POLLOUT))
        for index in itertools.takewhile(lambda _: receiver.process.poll() is None, range(30_000)):
            with suppress(zmq.Again):
                line.push.send(image(index))
            if index in (10, 1000):
                receiver.process.terminate()
            time.sleep(0.002)
        assert receiver.process.poll() == 3
        taken = re.findall(r"(\d+) messages received", receiver.process.stderr.read())[-1]
    assert len(list(client.list(f"{run}/1-X/"))) == int(taken)


def test_a_hangup_is_a_clean_stop(line):  # noqa: F811
    # The receiver would inherit a hangup that is ignored here, as under `nohup`.
    before = signal.signal(signal.SIGHUP, lambda *_: None)
    with line.receiving() as receiver:
        signal.signal(signal.SIGHUP, before)
        send(line.push, series(1, 200))
        receiver.process.send_signal(signal.SIGHUP)
        assert (receiver.process.wait(), receiver.verdict()["images"]) == (0, 200)


def test_a_detectors_heartbeats_are_answered(cluster, run, tmp_path):
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        receiving(cluster, listener.getsockname()[1], run, tmp_path),
        listener.accept()[0] as peer,
    ):
        greet(peer)
        peer.recv(peer.recv(2, socket.MSG_WAITALL)[1], socket.MSG_WAITALL)
        # A peer that greets as ZMTP 3.0 is asked once whether it knows commands.
        assert peer.recv(17, socket.MSG_WAITALL).startswith(b"\x04\x0f\x04PING")
        peer.sendall(b"\x04\x09\x04PING\0\0hi")
        assert peer.recv(9, socket.MSG_WAITALL) == b"\x04\x07\x04PONGhi"


def test_a_message_over_1_gib_is_kept_in_pieces_as_far_as_it_comes(cluster, client, run, tmp_path):
    pixels = os.urandom(16 << 20)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        receiving(cluster, listener.getsockname()[1], run, tmp_path) as receiver,
        listener.accept()[0] as peer,
    ):
        greet(peer)
        peer.sendall(b"\x01\x05first" + header((1 << 30) + 1) + pixels)
        await_acknowledged(receiver, 2)
    assert [client.get(it.id) for it in client.list(f"{run}/malformed/")] == [b"first", pixels]


def test_a_message_that_finds_memory_full_is_held_until_it_is_synced(
    line,  # noqa: F811
    own_cluster,
    tmp_path,
):
    # More than its memory, which holds 4,096 messages.
    disk, messages = BadDisk(tmp_path), series(1, 4200)
    with disk.receiving(own_cluster, line.port, "run", "--host", "writer:0") as receiver:
        send(line.push, messages[:1])
        await_acknowledged(receiver, 1)
        disk.suffer("sync fail")
        own_cluster.dev("fault", "partition", "writer:0")
        send(line.push, messages[1:])
        receiver.await_metric("received_total", len(messages))
        # The kernel drops the pages that it could not write.
        disk.suffer("sync open fail")
        time.sleep(12)
        for path in disk.spool.rglob("*.message"):
            with suppress(FileNotFoundError):
                os.truncate(path, 0)
        disk.suffer("")
        own_cluster.dev("heal")
        await_acknowledged(receiver, len(messages), seconds=90)
        await_complete(receiver, "run/1-X")


# Each sync takes a second, however many wait with it.
SLOW_FLUSH = r"""
#include <sys/stat.h>
#include <unistd.h>

int fsync(int file) { return 0; }
int fdatasync(int file) { return sleep(1), fchmod(file, 0400); }
"""


def test_spooled_messages_share_the_wait_for_the_disk(line, own_cluster, tmp_path):  # noqa: F811
    def synced():
        return sum(path.stat().st_mode & 0o777 == 0o400 for path in line.spool.rglob("*.message"))

    with line.receiving("--host", "writer:0", on=with_library(own_cluster, tmp_path, SLOW_FLUSH)):
        own_cluster.dev("fault", "partition", "writer:0")
        send(line.push, series(1, 198))
        await_true(lambda: synced() == 200)


@pytest.mark.parametrize("seed", range(4))
def test_every_message_is_accounted_for(own_cluster, ports, tmp_path, seed):  # noqa: F811
    """Each fault falls once within a series, in an order and at places that the seed chooses."""
    rng, is_v1 = random.Random(seed), seed % 2
    faults = ["detector", "stop", "kill", "outage", "seal", "archive", "evict", "retire", "none"]
    sent, verdicts, retired, whole, split = [], [], set(), set(), set()

    def messages_of(number):
        if is_v1:
            return v1_series(number, 8, rng.randbytes(4000))
        images = [[image(it, value=rng.randrange(9999), series=number)] for it in range(8)]
        return [[message("start", number, number_of_images=8)], *images, [message("end", number)]]

    def as_stored(messages):
        return [cbor2.dumps(parts) if is_v1 else parts[0] for parts in messages]

    def stored(prefix):
        return {client.get(it.id) for it in client.list(prefix)}

    def start_receiver():
        options = ["--host", "writer:0", "--spool-gb", "0.00001"]
        it = running.enter_context(
            receiving(own_cluster, ports[0], "run", tmp_path / "s", *options)
        )
        it.await_log("connected")
        return it

    def end_receiver(signal):
        signal()
        verdicts.extend(map(json.loads, receiver.process.stdout))
        running.close()

    def hand(messages):
        total = receiver.metric("received_total") + len(messages)
        for parts in messages:
            push.send_multipart(parts)
        receiver.await_metric("received_total", total)

    with own_cluster.connect() as client, ExitStack() as powered, ExitStack() as running:
        push = powered.enter_context(booted(ports[0]))
        receiver = start_receiver()
        for number, fault in enumerate(order := rng.sample(faults, len(faults)), 1):
            sent.append(messages := messages_of(number))
            early, late = messages[: (cut := rng.randint(2, 5))], messages[cut:]
            hand(early)
            while len(listed := list(client.list(f"run/{number}-"))) < cut:
                time.sleep(0.05)
            receiver.await_metric("memory_bytes", 0)
            name = listed[0].id.rpartition("/")[0]
            if fault == "detector":
                powered.close()
                push = powered.enter_context(booted(ports[0]))
            elif fault in ("stop", "kill", "outage"):
                if fault == "outage":
                    own_cluster.dev("fault", "partition", "writer:0")
                    hand(late[:4])
                    del late[:4]
                end_receiver(receiver.process.kill if fault == "kill" else receiver.stop)
                own_cluster.dev("heal")
                receiver = start_receiver()
            elif fault == "retire":
                retired.update(as_stored(early))
                client.retire(name)
            elif fault != "none":
                own_cluster.command("seal", name)
                if fault != "seal":
                    own_cluster.command("archive", name, tmp_path / "tape")
                if fault == "evict":
                    own_cluster.command("evict", name, "--yes")
            hand(late)
            if is_v1 and fault == "kill" and len(late) > 1:
                split.add(number)
            elif fault in ("stop", "kill", "outage", "none") or (fault == "detector" and not is_v1):
                whole.add(name)
        receiver.await_metric("memory_bytes", 0)
        receiver.await_metric("spool_messages", 0)
        end_receiver(receiver.stop)

        everything = stored("run/")
        last = {it["series"]: it for it in verdicts}
        for number, messages in enumerate(map(as_stored, sent), 1):
            assert set(messages) - retired <= everything, f"series {number} has lost a message"
            names = [it for it in last if it.startswith(f"run/{number}-")]
            assert names, f"series {number} has no verdict"
            if number in split:
                joined = join_whole(own_cluster, names, f"joined/{number}")
                assert stored(f"{joined}/") == set(messages)
            # The `end` of a Stream V1 series is kept apart if it comes alone after a kill.
            rest = set(messages[-1:] * (is_v1 and order[number - 1] == "kill"))
            assert all(stored(f"{it}/") | rest == set(messages) for it in names if it in whole)
        assert {it["series"] for it in verdicts if it["complete"]} == whole
        assert all(last[it]["complete"] for it in whole)
