"""The receiver, when it is killed, when its peer breaks the protocol, and when a run is retired."""

import socket
import stat
import subprocess
import time

import pytest
from test_detector import detector, image, message, receiving  # noqa: F401

READY = b"\x05READY\x0bSocket-Type\0\0\0\x04PUSH"
GREETING = b"\xff" + bytes(8) + b"\x7f\x03\x00" + b"NULL".ljust(52, b"\0")


def series(number, images):
    frames = [image(index, series=number) for index in range(images)]
    return [message("start", number, number_of_images=images), *frames, message("end", number)]


def send(push, messages):
    for it in messages:
        push.send(it)


def greet(peer, ready=READY):
    """Answers as a PUSH socket, by hand."""
    peer.sendall(GREETING)
    peer.recv(len(GREETING), socket.MSG_WAITALL)
    peer.sendall(bytes([4, len(ready)]) + ready)


def header(size):
    return b"\x02" + size.to_bytes(8, "big")


@pytest.mark.parametrize("error", ["too long", "zeros", "wrong type"])
def test_it_connects_again_after_each_protocol_error(cluster, run, tmp_path, error):
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        receiving(cluster, listener.getsockname()[1], run, tmp_path) as receiver,
    ):
        listener.settimeout(60)
        for _ in range(2):
            with listener.accept()[0] as peer:
                if error == "zeros":
                    peer.sendall(bytes(64))
                elif error == "wrong type":
                    greet(peer, READY.replace(b"PUSH", b"PULL"))
                else:
                    greet(peer)
                    peer.sendall(header((1 << 30) + 1))
                receiver.await_log("connecting again")
        with listener.accept()[0] as peer:
            greet(peer)
            peer.sendall(b"".join(header(len(it)) + it for it in series(1, 3)))
            assert receiver.verdict()["complete"]
            assert receiver.stop() == 0


def test_a_message_is_spooled_long_before_a_second_and_only_for_its_owner(
    own_cluster,
    detector,  # noqa: F811
    tmp_path,
):
    push, port = detector
    spool, delays = tmp_path / "spool", []
    with receiving(own_cluster, port, "run", spool, "--host", "writer:0") as receiver:
        receiver.await_log("connected")
        own_cluster.dev("fault", "partition", "writer:0")
        for index in range(8):
            began = time.monotonic()
            push.send(image(index))
            while len(list(spool.rglob("*.message"))) <= index:
                time.sleep(0.002)
            delays.append(time.monotonic() - began)
    # A loaded machine can make any one of them late, but none early.
    assert min(delays) < 0.4
    modes = {stat.S_IMODE(path.stat().st_mode) for path in spool.rglob("*")}
    assert modes == {0o700, 0o600}


# The spool renames each message that it has written. This holds that up while a file exists.
STUCK_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>

int rename(const char *from, const char *to) {
    while (access(getenv("STUCK_WHILE"), F_OK) == 0) usleep(500000);
    return ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(from, to);
}
"""


def test_a_spool_that_is_behind_does_not_keep_messages_from_the_cluster(
    own_cluster,
    detector,  # noqa: F811
    tmp_path,
):
    push, port = detector
    library, stuck, messages = tmp_path / "stuck.so", tmp_path / "stuck", series(1, 1000)
    line = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library, "-ldl"]
    subprocess.run(line, input=STUCK_DISK, text=True, check=True)
    stuck.touch()
    usual = own_cluster.env
    own_cluster.env = {**usual, "LD_PRELOAD": str(library), "STUCK_WHILE": str(stuck)}
    spool, options = tmp_path / "spool", ["--host", "writer:0", "--series", "1"]
    with receiving(own_cluster, port, "run", spool, *options) as receiver:
        own_cluster.env = usual
        receiver.await_log("connected")
        own_cluster.dev("fault", "partition", "writer:0")
        send(push, messages)
        receiver.await_metric("received_total", len(messages))
        while not list(spool.rglob("*.draft")):
            time.sleep(0.05)
        # Time for every message to turn to the spool.
        time.sleep(2)
        own_cluster.dev("heal")

        # Each message that the disk holds up may wait for it, but they are few.
        deadline = time.monotonic() + 120
        while receiver.metric("acknowledged_total") < len(messages) - 16:
            assert time.monotonic() < deadline, "the cluster is back, and gets nothing"
            time.sleep(0.05)
        stuck.unlink()
        while not receiver.verdict()["complete"]:
            pass
        assert receiver.process.wait() == 0


# This holds up the opening of any file in one folder.
HUNG_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int open64(const char *path, int flags, int mode) {
    while (strstr(path, getenv("HUNG_FOLDER")) && access(getenv("STUCK_WHILE"), F_OK) == 0)
        usleep(100000);
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""


@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="the thread that reads the detector writes the note"
)
def test_a_spool_that_hangs_does_not_keep_a_new_series_from_the_cluster(
    own_cluster,
    detector,  # noqa: F811
    tmp_path,
):
    push, port = detector
    library, stuck, spool = tmp_path / "hung.so", tmp_path / "stuck", tmp_path / "spool"
    line = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library, "-ldl"]
    subprocess.run(line, input=HUNG_DISK, text=True, check=True)
    usual = own_cluster.env
    hung = {"LD_PRELOAD": str(library), "STUCK_WHILE": str(stuck), "HUNG_FOLDER": str(spool)}
    own_cluster.env = {**usual, **hung}
    with receiving(own_cluster, port, "run", spool) as receiver:
        own_cluster.env = usual
        receiver.await_log("connected")
        stuck.touch()
        send(push, series(1, 3))
        deadline = time.monotonic() + 5
        while not receiver.metric("acknowledged_total"):
            if time.monotonic() > deadline:
                raise TimeoutError("the cluster is healthy, and gets nothing")
            time.sleep(0.05)


def test_the_next_receiver_judges_what_a_killed_one_left(
    cluster,
    run,
    detector,  # noqa: F811
    tmp_path,
):
    push, port = detector
    with receiving(cluster, port, run, tmp_path) as receiver:
        send(push, series(1, 4)[:3])
        receiver.await_metric("acknowledged_total", 3)
        receiver.await_metric("spool_messages", 0)
    # A second kill, before any verdict.
    with receiving(cluster, port, run, tmp_path) as receiver:
        receiver.await_log("connected")

    with receiving(cluster, port, run, tmp_path, "--series", "1") as receiver:
        verdict = receiver.verdict()
        assert (verdict["series"], verdict["complete"]) == (f"{run}/1-X", False)
        assert (verdict["images"], verdict["expected"]) == (2, 4)
        # That was not the one series that it is to take.
        time.sleep(0.5)
        assert receiver.process.poll() is None
        send(push, series(2, 2))
        assert (receiver.verdict()["complete"], receiver.process.wait()) == (True, 3)

    with receiving(cluster, port, run, tmp_path) as receiver:
        receiver.await_log("connected")
        assert (receiver.stop(), receiver.process.stdout.read()) == (0, "")


def test_a_retired_series_leaves_memory_and_the_spool_to_the_next(
    own_cluster,
    detector,  # noqa: F811
    tmp_path,
):
    push, port = detector
    # More than its memory, which holds 4,096 messages, and this spool, which holds 12.
    unwanted, options = series(1, 4200), ["--spool-gb", "0.0001", "--host", "writer:0"]
    with own_cluster.connect() as client:
        client.put("run/1-X/start", unwanted[0])
        client.retire("run/1-X")
    with receiving(own_cluster, port, "run", tmp_path / "spool", *options) as receiver:
        send(push, unwanted)
        receiver.await_metric("retired_total", len(unwanted))
        kept = receiver.metric("spool_messages")
        assert kept > 0
        assert kept + receiver.metric("dropped_total") == len(unwanted)
        assert not receiver.verdict()["complete"]

        spooled = receiver.metric("spooled_total")
        own_cluster.dev("fault", "partition", "writer:0")
        send(push, series(2, 5))
        receiver.await_metric("spooled_total", spooled + 7)
        own_cluster.dev("heal")
        verdict = receiver.verdict()
        assert (verdict["series"], verdict["complete"]) == ("run/2-X", True)
        assert receiver.stop() == 4


def test_it_leaves_the_detector_when_its_whole_run_is_retired(
    cluster,
    client,
    run,
    detector,  # noqa: F811
    tmp_path,
):
    push, port = detector
    with receiving(cluster, port, run, tmp_path) as receiver:
        receiver.await_log("connected")
        client.put(f"{run}/0-X/start", b"earlier")
        client.retire(run)
        push.send(image(0))
        receiver.await_log("takes no more series")
        assert receiver.process.wait() != 0
    [kept] = tmp_path.rglob("*.message")
    assert kept.read_bytes().endswith(image(0))
