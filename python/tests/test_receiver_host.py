"""The receiver, when its host's network, clock or mounts change."""

import ctypes
import os
import shutil
import socket
import struct
import subprocess
import time
from contextlib import ExitStack, contextmanager
from types import SimpleNamespace

import pytest
from test_detector import detector, ports, receiving  # noqa: F401
from test_receiver_faults import (
    OLD_KERNEL,
    await_acknowledged,
    await_complete,
    greet,
    header,
    send,
    series,
    with_library,
)
from test_receiver_verdicts import await_true, booted, line  # noqa: F401

CLONE_NEWNET = 0x40000000
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")


def system(*words):
    subprocess.run(list(map(str, words)), check=True)


@contextmanager
def own_network():
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as usual:
        if libc.unshare(CLONE_NEWNET):
            pytest.skip("it needs a network namespace")
        try:
            system("ip", "link", "set", "lo", "up")
            yield
        finally:
            assert libc.setns(usual.fileno(), CLONE_NEWNET) == 0


@contextmanager
def dropping(*selector):
    """For use in `own_network`. The rule must come before the one for local addresses."""
    system("ip", "rule", "add", "pref", 2, "lookup", "local")
    system("ip", "rule", "add", "pref", 1, "ipproto", "tcp", *selector, "blackhole")
    system("ip", "rule", "del", "pref", 0)
    yield
    system("ip", "rule", "del", "pref", 1)


@contextmanager
def mounted(point, *source):
    point.mkdir(exist_ok=True)
    system("mount", *(source or ["-t", "tmpfs", "none"]), point)
    try:
        yield
    finally:
        system("umount", "--lazy", point)


@pytest.fixture
def link(cluster, run, tmp_path):
    """A receiver and a detector's end of its connection, in a network of their own."""
    with (
        own_network(),
        socket.create_server(("127.0.0.1", 0)) as listener,
        receiving(cluster, port := listener.getsockname()[1], run, tmp_path) as receiver,
        listener.accept()[0] as peer,
    ):
        greet(peer)
        receiver.await_metric("connected", 1)
        listener.settimeout(60)
        yield SimpleNamespace(listener=listener, port=port, receiver=receiver, peer=peer)


@pytest.mark.parametrize("sends_resets", [True, False])
def test_it_connects_again_after_the_detector_has_lost_power(link, sends_resets):
    with ExitStack() as silence:
        silence.enter_context(dropping("sport", link.port, "dport", link.peer.getpeername()[1]))
        link.peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        link.peer.close()
        await_true(lambda: not link.receiver.metric("connected"))
        if sends_resets:
            silence.close()
        with link.listener.accept()[0] as peer:
            greet(peer)
            link.receiver.await_metric("connected", 1)


def test_a_cut_link_is_reported_and_its_connection_is_kept(link):
    with dropping("sport", link.port):
        link.peer.sendall(b"".join(header(len(it)) + it for it in series(1, 1)))
        await_true(lambda: not link.receiver.metric("connected"))
        # Linux would by default give up after nine probes.
        time.sleep(7)
    await_true(lambda: link.receiver.metric("received_total") == 3, seconds=120)
    assert link.receiver.metric("connected")


@pytest.mark.parametrize("is_taken", [False, True])
def test_no_image_waits_for_the_metrics_address(cluster, run, tmp_path, is_taken):
    address = ("127.0.0.1" if is_taken else "192.0.2.1", 7392)
    words = [cluster.binary, "ingest", "dectris", "tcp://127.0.0.1:31001", "--run", run]
    words += ["--spool", tmp_path, "--metrics", f"{address[0]}:{address[1]}"]

    def is_served():
        with socket.socket() as probe:
            return probe.connect_ex(address) == 0

    with (
        own_network(),
        socket.create_server(("127.0.0.1", 31001)) as listener,
        socket.create_server(("127.0.0.1", 7392 if is_taken else 0)) as other,
        subprocess.Popen(words, env=cluster.env) as receiver,
    ):
        try:
            listener.settimeout(60)
            with listener.accept()[0] as peer:
                greet(peer)
            other.close()
            system("ip", "address", "add", "192.0.2.1/32", "dev", "lo")
            await_true(is_served)
        finally:
            receiver.kill()


# Each look at the wall clock finds it a minute earlier.
FALLING_CLOCK = r"""
int gettimeofday(long *time, void *zone) {
    static long now = 2000000000;
    time[0] = now -= 60, time[1] = 0;
    return 0;
}
"""


def test_it_connects_whatever_the_wall_clock_does(cluster, run, ports, tmp_path):  # noqa: F811
    stepped = with_library(cluster, tmp_path, FALLING_CLOCK)
    with receiving(stepped, ports[0], run, tmp_path) as receiver:
        time.sleep(2)
        with booted(ports[0]):
            await_true(lambda: receiver.metric("connected"))


@needs_root
def test_a_spool_moves_onto_a_disk_that_is_mounted_over_it(line, own_cluster, run):  # noqa: F811
    own_cluster.env["XDG_STATE_HOME"] = str(line.spool.with_name("state"))
    with ExitStack() as disk:
        with line.receiving("--host", "writer:0", on=own_cluster):
            own_cluster.dev("fault", "partition", "writer:0")
            send(line.push, series(1, 3))
            await_true(lambda: len(list(line.spool.rglob("*.message"))) == 5)
            disk.enter_context(mounted(line.spool))
            await_true(lambda: len(list(line.spool.rglob("*.message"))) == 5)
        own_cluster.dev("heal")
        with line.receiving(on=own_cluster) as receiver:
            await_complete(receiver, f"{run}/1-X")


@needs_root
def test_no_spool_is_made_where_its_disk_is_missing(line, own_cluster):  # noqa: F811
    own_cluster.env["XDG_STATE_HOME"] = str(line.spool.with_name("state"))
    with mounted(line.spool), line.receiving(on=own_cluster):
        await_true(lambda: any(line.spool.iterdir()))
    with line.receiving(on=own_cluster) as receiver:
        receiver.await_log("connected")
        send(line.push, series(1, 3))
        await_acknowledged(receiver, 5)
        assert not any(line.spool.iterdir())
        with mounted(line.spool):
            await_true(lambda: any(line.spool.iterdir()))


@needs_root
@pytest.mark.skipif(not shutil.which("mkfs.ext4"), reason="it needs mkfs.ext4")
def test_a_kill_beside_a_hung_disk_ends_the_connection_in_an_old_container(cluster, run, tmp_path):
    forbidden = OLD_KERNEL + "int unshare(int flags) { return errno = EPERM, -1; }"
    old, image, disk = with_library(cluster, tmp_path, forbidden), tmp_path / "fs", tmp_path / "d"
    old.env["XDG_STATE_HOME"] = str(tmp_path)
    system("mkfs.ext4", "-q", image, "16M")
    with (
        mounted(disk, "-o", "loop", image),
        socket.create_server(("127.0.0.1", 0)) as listener,
        receiving(old, listener.getsockname()[1], run, disk) as receiver,
        listener.accept()[0] as peer,
        ExitStack() as frozen,
    ):
        greet(peer)
        system("fsfreeze", "--freeze", disk)
        frozen.callback(system, "fsfreeze", "--unfreeze", disk)
        peer.sendall(b"".join(header(len(it)) + it for it in series(1, 1)))
        await_acknowledged(receiver, 3)
        receiver.process.kill()
        peer.settimeout(60)
        while peer.recv(4096):
            pass
        assert receiver.process.poll() is None, "the disk has kept no thread"
