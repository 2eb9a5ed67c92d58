"""What a killed receiver loses. See journal/bugs/interfaces/bug-41-unspooled-images.md."""

import os
import signal
import socket

import pytest
from test_detector import receiving
from test_receiver_faults import await_complete, greet, header, series


@pytest.mark.xfail(strict=True, reason="the detector forgets a message once TCP has it")
def test_what_is_in_a_killed_receivers_socket_is_stored(cluster, client, run, tmp_path):
    def send(peer, number):
        peer.sendall(b"".join(header(len(it)) + it for it in series(number, 3)))

    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        with receiving(cluster, port, run, tmp_path) as receiver, listener.accept()[0] as peer:
            greet(peer)
            receiver.await_log("connected")
            receiver.process.send_signal(signal.SIGSTOP)
            os.waitpid(receiver.process.pid, os.WUNTRACED)
            send(peer, 1)
            receiver.process.kill()
        with receiving(cluster, port, run, tmp_path) as receiver, listener.accept()[0] as peer:
            greet(peer)
            send(peer, 2)
            await_complete(receiver, f"{run}/2-X")
    assert len(list(client.list(f"{run}/1-X/"))) == 5
