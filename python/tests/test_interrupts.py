"""Every call that waits lets other threads run, and answers Ctrl-C.

Left alone, each of these calls would wait for longer than a test may take.
"""

import signal
import subprocess
import sys

import pytest

PROGRAM = """
import signal, sys, threading, chunkcast

signal.signal(signal.SIGINT, signal.default_int_handler)
# No thread is made to yield the GIL, so the other one runs only if the call gives it up.
sys.setswitchinterval(1000)
client = chunkcast.Client(timeout=100_000, rate_limit_mbit=1)
writer, follower = client.writer(buffer_bytes=1), client.follow(sys.argv[1])
# Over eight minutes at that rate.
id, frame = sys.argv[1] + "/0", bytes(64 << 20)
{before}
calling = threading.Event()
threading.Thread(target=lambda: calling.wait() and print("waiting", flush=True)).start()
try:
    calling.set()
    {call}
except KeyboardInterrupt:
    print("interrupted with", len(writer.abandon()))
"""


@pytest.mark.parametrize(
    ("before", "call", "handed_back"),
    [
        ("", "client.put(id, frame)", 0),
        ("", "next(follower)", 0),
        ("writer.put(id, frame)", "writer.put(id, b'more')", 1),
        ("writer.put(id, frame)", "writer.close()", 1),
    ],
)
def test_a_waiting_call_releases_the_gil_and_answers_ctrl_c(
    cluster, run, before, call, handed_back
):
    line = [sys.executable, "-I", "-c", PROGRAM.format(before=before, call=call), run]
    with subprocess.Popen(line, env=cluster.env, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "waiting\n"
            process.send_signal(signal.SIGINT)
            assert process.stdout.read() == f"interrupted with {handed_back}\n"
            assert process.wait() == 0
        finally:
            process.kill()
