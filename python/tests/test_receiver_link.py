"""What a receiver sends to its detector, and which connections it opens and keeps."""

import os
import select
import shutil
import signal
import socket
import subprocess
import time
from contextlib import suppress

import pytest
from test_detector import receiving
from test_receiver_faults import GREETING, READY, greet, header, series
from test_receiver_host import dropping, link  # noqa: F401
from test_receiver_verdicts import await_true

HEARTBEAT = b"\x04\x07\x04PING\0\0"


def framed(*messages: bytes) -> bytes:
    return b"".join(header(len(it)) + it for it in messages)


def test_a_stop_opens_no_connection_to_which_an_older_zeromq_would_deal(cluster, run, tmp_path):
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        receiving(cluster, listener.getsockname()[1], run, tmp_path) as receiver,
        listener.accept()[0] as peer,
    ):
        greet(peer)
        peer.sendall(framed(b'{"htype":"dheader-1.0","series":1}'))
        receiver.await_metric("received_total", 1)
        receiver.process.terminate()
        receiver.await_log("reading on")
        peer.sendall(framed(b'{"htype":"dseries_end-1.0","series":1}'))
        while peer.recv(1000):
            pass
        assert not select.select([listener], [], [], 0)[0]


def test_a_sender_with_heartbeats_that_closes_ahead_of_its_receiver_loses_nothing(
    cluster, run, tmp_path
):
    messages = [b"junk%d" % it + os.urandom(10_000) for it in range(100)]
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        receiving(cluster, listener.getsockname()[1], run, tmp_path) as receiver,
    ):
        with listener.accept()[0] as peer:
            greet(peer)
            peer.recv(2 + len(READY), socket.MSG_WAITALL)
            receiver.await_metric("connected", 1)
            receiver.process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, receiver.process.pid, os.WSTOPPED)
            # A close with unread bytes is a reset.
            while select.select([peer], [], [], 0.1)[0]:
                peer.recv(1000)
            peer.settimeout(60)
            peer.sendall(HEARTBEAT + framed(*messages))
        time.sleep(0.5)
        receiver.process.send_signal(signal.SIGCONT)
        receiver.await_log("lost the detector")
        assert receiver.metric("received_total") == len(messages)


def test_a_silent_connection_is_still_read_beside_a_second_one(link):  # noqa: F811
    first, second = series(1, 1), series(2, 1)
    with dropping("sport", link.port, "dport", link.peer.getpeername()[1]):
        link.peer.sendall(framed(*first))
        other = link.listener.accept()[0]
        greet(other)
        other.sendall(framed(*second))
        link.receiver.await_metric("received_total", 3)
    with other:
        await_true(lambda: link.receiver.metric("received_total") == 6, seconds=120)


UNTOLD = pytest.mark.xfail(strict=True, reason="a sign of life draws the sender's reset")


@pytest.mark.parametrize("options", [["--no-heartbeats"], pytest.param([], marks=UNTOLD)])
def test_a_sender_that_closes_ahead_of_a_stalled_receiver_loses_nothing(
    own_cluster, tmp_path, options
):
    options = ["--spool-gb", "0.0001", "--host", "writer:0", *options]
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        receiving(own_cluster, listener.getsockname()[1], "run", tmp_path, *options) as receiver,
    ):
        with listener.accept()[0] as peer:
            peer.sendall(GREETING.replace(b"\x03\x00", b"\x03\x01") + b"\x04\x1a" + READY)
            receiver.await_metric("connected", 1)
            own_cluster.dev("fault", "partition", "writer:0")
            # The receiver's memory holds 4,096 messages.
            sent, filler = 4202, framed(bytes(1 << 20))
            peer.sendall(framed(*series(1, sent - 2)))
            receiver.await_metric("stalled", 1)
            peer.settimeout(3)
            with suppress(TimeoutError):
                while True:
                    peer.sendall(filler)
                    sent += 1
            # A close with unread bytes is a reset.
            while select.select([peer], [], [], 0)[0]:
                peer.recv(1000)
        time.sleep(2)
        own_cluster.dev("heal")
        receiver.await_log("lost the detector, and")
        assert receiver.metric("received_total") == sent


@pytest.mark.xfail(strict=True, reason="without pings, such a path looks like a pause")
def test_a_stop_without_pings_waits_for_a_series_whose_packets_are_dropped(link):  # noqa: F811
    rule = f"tcp sport {link.port} meta length > 200 drop;"
    table = f"table inet path {{ chain input {{ type filter hook input priority 0; {rule} }}; }}"
    if not shutil.which("nft"):
        pytest.skip("it needs nft")
    subprocess.run(["nft", "-f", "-"], input=table.encode(), check=True)
    link.peer.sendall(framed(*series(1, 5)))
    link.receiver.process.terminate()
    link.peer.settimeout(20)
    with pytest.raises(TimeoutError):
        while link.peer.recv(1000):
            pass
