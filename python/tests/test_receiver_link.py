"""What a receiver sends to its detector, and which connections it opens and keeps."""

import os
import select
import signal
import socket
import time

from test_detector import receiving
from test_receiver_faults import READY, greet, header, series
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
