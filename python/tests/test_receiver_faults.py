"""The receiver, when it is killed, when its peer breaks the protocol, and when a run is retired."""

import itertools
import json
import os
import re
import signal
import socket
import stat
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from pathlib import Path
from types import SimpleNamespace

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


def with_library(cluster, folder, source):
    """The cluster, for a receiver that has this C code in front of its C library."""
    line = ["cc", "-w", "-shared", "-fPIC", "-x", "c", "-", "-o", folder / "first.so", "-ldl"]
    subprocess.run(line, input=source, text=True, check=True)
    env = cluster.env | {"LD_PRELOAD": str(folder / "first.so")}
    return SimpleNamespace(binary=cluster.binary, env=env)


def await_one_sooner_than(seconds, attempt, setting=nullcontext):
    """A loaded machine can make any attempt late, but none early."""
    deadline = time.monotonic() + 120
    for number in itertools.count(1):
        with setting(number) as prepared:
            began = time.monotonic()
            attempt(prepared)
            if time.monotonic() - began < seconds:
                return
        assert time.monotonic() < deadline, f"each of {number} took {seconds} s or more"


# The threads that hash messages get no processor time at all.
NO_HASHING = r"""
#include <pthread.h>
#include <string.h>
#include <unistd.h>

int pthread_setname_np(pthread_t thread, const char *name) {
    while (!strcmp(name, "hash")) pause();
    return 0;
}
"""


def test_the_spool_does_not_wait_for_the_threads_that_hash(
    cluster,
    run,
    detector,  # noqa: F811
    tmp_path,
):
    push, port = detector
    starved, folder, sent = with_library(cluster, tmp_path, NO_HASHING), tmp_path / "spool", 0

    def spool(more, size):
        nonlocal sent
        send(push, [message("image", image_id=sent + n, data=bytes(size)) for n in range(more)])
        sent, deadline = sent + more, time.monotonic() + 60
        while len(list(folder.rglob("*.message"))) < sent:
            assert time.monotonic() < deadline, "the spool waits for the threads that hash"
            time.sleep(0.002)

    with receiving(starved, port, run, folder) as receiver:
        receiver.await_log("connected")
        spool(1, 100)
        # The cluster is known to be silent, so a message no longer waits 50 ms for it.
        await_one_sooner_than(0.045, lambda _: spool(1, 100))
        # A detector that sends 100 a second would be less than a second ahead after these.
        await_one_sooner_than(3, lambda _: spool(200, 200_000))
        assert receiver.metric("acknowledged_total") == 0


class CoreClock:
    """The processor time of processes that fill one core: real time, less what others take."""

    def __init__(self, processes):
        # As clock_getcpuclockid(3) numbers them.
        self._clocks = [~process.pid << 3 | 2 for process in processes]
        self._readings = []

    def now(self):
        used = sum(map(time.clock_gettime, self._clocks))
        self._readings.append((time.time(), used))
        return used

    def sleep(self, seconds):
        end = self.now() + seconds
        while self.now() < end:
            time.sleep(0.001)

    def at(self, real):
        """What it showed at a real time that is past."""
        for (began, first), (ended, last) in itertools.pairwise(self._readings):
            if real < ended:
                return first + (last - first) * (real - began) / (ended - began)
        return self.now()


UNIT = Path(__file__).parents[2] / "deploy/chunkcast-ingest@.service"


def test_a_receiver_with_its_units_priority_does_not_fall_behind_on_a_busy_core(
    own_cluster,
    detector,  # noqa: F811
    tmp_path,
):
    push, port = detector
    spool, core, sent = tmp_path / "spool", {max(os.sched_getaffinity(0))}, []
    with (
        receiving(own_cluster, port, "run", spool, "--host", "writer:0") as receiver,
        ExitStack() as cleanup,
    ):
        receiver.await_log("connected")
        own_cluster.dev("fault", "partition", "writer:0")
        for thread in Path(f"/proc/{receiver.process.pid}/task").iterdir():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), core)
        # Only the difference counts, and lowering a priority needs no privilege.
        reserved = re.search(r"^Nice=-(\d+)$", UNIT.read_text(), re.MULTILINE)
        rivals, niceness = [], os.nice(0) + int(reserved[1])
        for _ in range(30):
            rival = cleanup.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
            cleanup.callback(rival.kill)
            os.sched_setaffinity(rival.pid, core)
            os.setpriority(os.PRIO_PROCESS, rival.pid, niceness)
            rivals.append(rival)
        clock = CoreClock([receiver.process, *rivals])
        for index in range(200):
            push.send(message("image", image_id=index, data=bytes(200_000)))
            sent.append(clock.now())
            clock.sleep(0.01)
        clock.sleep(1)
        receiver.await_metric("spooled_total", len(sent))
        written = sorted(clock.at(path.stat().st_mtime) for path in spool.rglob("*.message"))
    delays = sorted(end - began for began, end in zip(sent, written, strict=True))
    assert delays[-10] < 1


def test_the_lag_shows_how_long_messages_waited_in_the_socket(
    cluster,
    run,
    detector,  # noqa: F811
    tmp_path,
):
    push, port = detector
    with receiving(cluster, port, run, tmp_path) as receiver:
        receiver.await_log("connected")
        assert receiver.metric("lag_milliseconds") == 0
        began = time.monotonic()
        send(push, series(1, 1))
        await_acknowledged(receiver, 3)
        receiver.process.send_signal(signal.SIGSTOP)
        os.waitpid(receiver.process.pid, os.WUNTRACED)
        send(push, series(2, 1))
        time.sleep(1.5)
        receiver.process.send_signal(signal.SIGCONT)
        await_acknowledged(receiver, 6)
        assert 1500 <= receiver.metric("lag_milliseconds") < 1000 * (time.monotonic() - began + 5)


# The spool renames each message that it has written. This holds that up while a file exists.
STUCK_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int rename(const char *from, const char *to) {
    while (strstr(to, ".message") && access(getenv("STUCK_WHILE"), F_OK) == 0) usleep(500000);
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


# While a file exists, the calls that it names hang within one folder, or fail if it says "fail".
BAD_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int fails(const char *call, const char *path) {
    while (strstr(path, getenv("BAD_FOLDER"))) {
        char fault[99] = {0};
        int file = openat(AT_FDCWD, getenv("FAULT_FILE"), O_RDONLY);
        if (file < 0) break;
        read(file, fault, sizeof fault - 1);
        close(file);
        if (!strstr(fault, call)) break;
        if (strstr(fault, "fail")) return errno = EIO;
        usleep(200000);
    }
    return 0;
}

static int sync_fails(int file) {
    char link[99], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    readlink(link, path, sizeof path - 1);
    return fails("sync", path);
}

#define REAL(name, ...) ((int (*)(__VA_ARGS__))dlsym(RTLD_NEXT, #name))
int bad_open(const char *path, int flags, int mode) __asm__("open64");
int bad_open(const char *path, int flags, int mode) {
    return fails("open", path) ? -1 : REAL(open64, const char *, int, int)(path, flags, mode);
}
int unlink(const char *path) {
    return fails("unlink", path) ? -1 : REAL(unlink, const char *)(path);
}
/* A real sync may take seconds on a busy machine, and would be a fault that no test asked for. */
int fsync(int file) { return sync_fails(file) ? -1 : 0; }
int fdatasync(int file) { return sync_fails(file) ? -1 : 0; }
"""


class BadDisk:
    def __init__(self, folder):
        self.spool, self._fault = folder / "spool", folder / "fault"
        line = ["cc", "-w", "-shared", "-fPIC", "-x", "c", "-", "-o", folder / "bad.so", "-ldl"]
        subprocess.run(line, input=BAD_DISK, text=True, check=True)
        self._env = {"LD_PRELOAD": str(folder / "bad.so"), "FAULT_FILE": str(self._fault)}
        self._env["BAD_FOLDER"] = str(self.spool)

    def suffer(self, fault):
        self._fault.write_text(fault)

    def receiving(self, cluster, port, run, *options):
        on_it = SimpleNamespace(binary=cluster.binary, env=cluster.env | self._env)
        return receiving(on_it, port, run, self.spool, *options)


@pytest.fixture
def disk(tmp_path):
    return BadDisk(tmp_path)


def await_acknowledged(receiver, count, seconds=60):
    deadline = time.monotonic() + seconds
    while receiver.metric("acknowledged_total") < count:
        assert time.monotonic() < deadline, "the cluster is healthy, and gets nothing"
        time.sleep(0.05)


def await_complete(receiver, *names):
    """A series may be called incomplete first. Gives all that were called complete meanwhile."""
    seen = set()
    while not seen.issuperset(names):
        if (verdict := receiver.verdict())["complete"]:
            seen.add(verdict["series"])
    return seen


def test_a_spool_that_hangs_does_not_keep_a_new_series_from_the_cluster(
    cluster,
    run,
    detector,  # noqa: F811
    disk,
):
    push, port = detector
    with disk.receiving(cluster, port, run, "--series", "2") as receiver:
        receiver.await_log("connected")
        disk.suffer("open")
        send(push, series(1, 3) + series(2, 3))
        await_acknowledged(receiver, 10)
        assert receiver.verdict()["complete"] and receiver.verdict()["complete"]
        assert receiver.process.wait() == 0


def test_a_spool_that_hangs_delays_a_new_series_by_less_than_a_second(
    cluster,
    run,
    detector,  # noqa: F811
    disk,
):
    push, port = detector

    def begin(number):
        push.send(message("start", number, number_of_images=1))
        await_acknowledged(receiver, number)

    with disk.receiving(cluster, port, run) as receiver:
        receiver.await_log("connected")
        disk.suffer("open")
        await_one_sooner_than(1, begin)


def test_a_spool_that_hangs_delays_the_first_series_by_less_than_a_second(
    cluster,
    run,
    detector,  # noqa: F811
    tmp_path,
):
    push, port = detector

    @contextmanager
    def new_receiver(number):
        (folder := tmp_path / str(number)).mkdir()
        disk = BadDisk(folder)
        with disk.receiving(cluster, port, f"{run}-{number}") as receiver:
            receiver.await_log("connected")
            disk.suffer("open")
            yield receiver

    def begin(receiver):
        push.send(message("start", 1, number_of_images=1))
        await_acknowledged(receiver, 1)

    await_one_sooner_than(1, begin, new_receiver)


@pytest.mark.parametrize(
    ("begins", "fault"),
    [
        ("before the receiver", "open"),
        ("before the series", "open fail"),
        ("before the series", "sync"),
        ("in the series", "open"),
        ("in the series", "sync fail"),
    ],
)
def test_a_series_gets_its_verdict_after_a_kill_although_the_spool_never_comes_back(
    cluster,
    client,
    run,
    detector,  # noqa: F811
    disk,
    fault,
    begins,
):
    push, port = detector
    other = disk.spool.with_name("other")

    def reach(moment):
        if moment == begins:
            disk.suffer(fault)

    reach("before the receiver")
    with disk.receiving(cluster, port, run) as receiver:
        receiver.await_log("connected")
        reach("before the series")
        send(push, series(1, 4)[:3])
        await_acknowledged(receiver, 3)
        reach("in the series")
        # Only a disk that has taken the note has to be found out first.
        if begins == "in the series":
            receiver.await_log("is noted in the cluster")

    with receiving(cluster, port, run, other) as receiver:
        verdict = receiver.verdict()
        assert (verdict["series"], verdict["images"]) == (f"{run}/1-X", 2)
        assert (verdict["complete"], receiver.stop()) == (False, 3)
    with receiving(cluster, port, run, other, "--series", "1") as receiver:
        send(push, series(2, 1))
        assert (receiver.verdict()["series"], receiver.process.wait()) == (f"{run}/2-X", 0)
    assert len(list(client.list(f"{run}/"))) == 6


def test_a_receiver_whose_memory_filled_beside_a_hung_spool_goes_on_when_the_cluster_is_back(
    own_cluster,
    detector,  # noqa: F811
    disk,
):
    push, port = detector
    # More than its memory, which holds 4,096 messages.
    messages = series(1, 4200)
    with disk.receiving(own_cluster, port, "run", "--host", "writer:0") as receiver:
        send(push, messages[:1])
        await_acknowledged(receiver, 1)
        disk.suffer("open")
        own_cluster.dev("fault", "partition", "writer:0")
        send(push, messages[1:])
        receiver.await_metric("received_total", 1 + 4097)
        own_cluster.dev("heal")
        await_acknowledged(receiver, len(messages), seconds=120)
        while not receiver.verdict()["complete"]:
            pass
        assert receiver.stop() == 0


@pytest.mark.parametrize("fault", ["unlink", "open"])
def test_spooled_messages_that_cannot_be_read_or_removed_hold_up_no_others(
    own_cluster,
    detector,  # noqa: F811
    disk,
    fault,
):
    push, port = detector
    # More than the threads that a runtime has.
    spooled, options = series(1, 1000), ["--host", "writer:0", "--timeout", "1"]
    with disk.receiving(own_cluster, port, "run", *options) as receiver:
        receiver.await_log("connected")
        own_cluster.dev("fault", "partition", "writer:0")
        send(push, spooled)
        receiver.await_metric("received_total", len(spooled))
        receiver.await_metric("memory_bytes", 0)
        disk.suffer(fault)
        # Time for each to be read again.
        time.sleep(4)
        own_cluster.dev("heal")
        time.sleep(4)
        send(push, series(2, 3))
        seen = await_complete(receiver, "run/2-X")
        disk.suffer("")
        receiver.await_metric("spool_messages", 0)
        # A last look at a series would have only a second, and one try.
        await_complete(receiver, *{"run/1-X"} - seen)
        assert receiver.stop() == 0


def test_messages_stay_in_memory_if_the_spool_fails_to_sync_them(
    own_cluster,
    detector,  # noqa: F811
    disk,
):
    push, port = detector
    messages = series(1, 20)
    with disk.receiving(own_cluster, port, "run", "--host", "writer:0") as receiver:
        send(push, messages[:1])
        await_acknowledged(receiver, 1)
        disk.suffer("sync fail")
        own_cluster.dev("fault", "partition", "writer:0")
        send(push, messages[1:])
        receiver.await_log("writes fail")
        # Time for every write to fail. Then the kernel drops the pages that it could not write.
        time.sleep(3)
        for path in disk.spool.rglob("*.message"):
            with suppress(FileNotFoundError):
                os.truncate(path, 0)
        own_cluster.dev("heal")
        await_acknowledged(receiver, len(messages))
        await_complete(receiver, "run/1-X")
        assert receiver.stop() == 0


def test_a_file_whose_sync_failed_stays_until_another_takes_its_place(
    own_cluster,
    detector,  # noqa: F811
    disk,
):
    push, port = detector
    messages = series(1, 20)
    with disk.receiving(own_cluster, port, "run", "--host", "writer:0") as receiver:
        send(push, messages[:1])
        await_acknowledged(receiver, 1)
        disk.suffer("sync fail")
        own_cluster.dev("fault", "partition", "writer:0")
        send(push, messages[1:])
        receiver.await_metric("spooled_total", len(messages) - 1)
        disk.suffer("sync open fail")
        receiver.await_log("writes fail")
        # Time for every write to fail again. Then the receiver is killed.
        time.sleep(4)
    disk.suffer("")
    own_cluster.dev("heal")
    with disk.receiving(own_cluster, port, "run") as receiver:
        await_acknowledged(receiver, len(messages) - 1)
        receiver.await_metric("spool_messages", 0)
    with own_cluster.connect() as client:
        assert len(list(client.list("run/1-X/"))) == len(messages)


@pytest.mark.parametrize("recovers", [True, False])
def test_a_spooled_message_that_could_not_be_read_is_tried_again(
    own_cluster,
    detector,  # noqa: F811
    disk,
    recovers,
):
    push, port = detector
    messages, options = series(1, 3), ["--host", "writer:0"]
    options += [] if recovers else ["--series", "1"]
    with disk.receiving(own_cluster, port, "run", *options) as receiver:
        receiver.await_log("connected")
        own_cluster.dev("fault", "partition", "writer:0")
        send(push, messages)
        receiver.await_metric("spooled_total", len(messages))
        receiver.await_metric("memory_bytes", 0)
        disk.suffer("open fail")
        for _ in messages:
            receiver.await_log(r"\.message cannot be")
        own_cluster.dev("heal")
        if recovers:
            disk.suffer("")
            await_acknowledged(receiver, len(messages))
            await_complete(receiver, "run/1-X")
            assert receiver.stop() == 0
        else:
            send(push, series(2, 1))
            assert receiver.process.wait() == 4


def test_a_log_that_hangs_keeps_no_message_from_the_cluster(
    cluster,
    run,
    detector,  # noqa: F811
    disk,
):
    push, port = detector
    with disk.receiving(cluster, port, run, "--series", "1") as receiver:
        receiver.await_log("connected")
        # As if the log were on the spool's disk. Each malformed message is worth a line.
        disk.suffer("open")
        with open(f"/proc/{receiver.process.pid}/fd/2", "wb", buffering=0) as log:
            os.set_blocking(log.fileno(), False)
            while log.write(b"\n"):
                pass
        send(push, [b"malformed", *series(1, 3)])
        await_acknowledged(receiver, 6)
        assert receiver.verdict()["complete"]
        assert "6 messages received, 6 acknowledged" in receiver.process.stderr.read()
        assert receiver.process.wait() == 0


# Linux before 5.9 has no close_range, whose number is 436.
OLD_KERNEL = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>

long syscall(long number, long a, long b, long c, long d, long e, long f) {
    static long (*real)(long, ...);
    if (number == 436) return errno = ENOSYS, -1;
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    return real(number, a, b, c, d, e, f);
}
"""


@pytest.mark.parametrize("kernel", ["new", "old"])
def test_no_thread_that_a_hung_disk_can_keep_alive_holds_the_connection(
    cluster, run, tmp_path, kernel
):
    """scripts/repro/interfaces/killed-receiver-keeps-its-share shows why, and needs root."""
    if kernel == "old":
        unshare_files = "import ctypes; exit(ctypes.CDLL(None).unshare(0x400))"
        if subprocess.run([sys.executable, "-c", unshare_files]).returncode:
            pytest.skip("this container forbids unshare")
        cluster = with_library(cluster, tmp_path, OLD_KERNEL)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        with receiving(cluster, port, run, tmp_path) as receiver, listener.accept()[0] as peer:
            greet(peer)
            receiver.await_log("connected")
            ends = [f"0100007F:{it:04X}" for it in (peer.getpeername()[1], port)]
            link, holders = None, {}
            # The kernel may skip a row while other sockets come and go.
            while not link:
                rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
                link = next((f"socket:[{row[9]}]" for row in rows if row[1:3] == ends), None)
            for thread in Path(f"/proc/{receiver.process.pid}/task").iterdir():
                with suppress(FileNotFoundError, ProcessLookupError):
                    for descriptor in (thread / "fd").iterdir():
                        with suppress(FileNotFoundError):
                            if os.readlink(descriptor) == link:
                                holders[int(thread.name)] = (thread / "comm").read_text().strip()
    # The socket's thread, and the one that takes signals.
    assert 1 <= len(holders) <= 3, holders
    assert receiver.process.pid not in holders and "log" not in holders.values()


def test_a_spool_that_opens_late_is_sent_and_a_wrong_folder_is_refused(
    own_cluster,
    detector,  # noqa: F811
    disk,
):
    push, port = detector
    with disk.receiving(own_cluster, port, "run", "--host", "writer:0") as receiver:
        own_cluster.dev("fault", "partition", "writer:0")
        send(push, series(1, 3))
        receiver.await_metric("spooled_total", 5)
    own_cluster.dev("heal")
    disk.suffer("open fail")
    with disk.receiving(own_cluster, port, "run") as receiver:
        receiver.await_log("connected")
        assert receiver.stop() == 4
    with disk.receiving(own_cluster, port, "run") as receiver:
        receiver.await_log("connected")
        disk.suffer("")
        while not receiver.verdict()["complete"]:
            pass
        assert receiver.stop() == 0
    with receiving(own_cluster, port, "run", disk.spool.with_name("fault")) as receiver:
        assert receiver.process.wait() == 2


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
        await_acknowledged(receiver, len(unwanted), seconds=120)
        assert receiver.metric("retired_total") == len(unwanted)
        with own_cluster.connect() as client:
            assert {client.get(it.id) for it in client.list("run/late-")} == set(unwanted)
        receiver.await_metric("spool_messages", 0)
        assert not receiver.verdict()["complete"]

        spooled = receiver.metric("spooled_total")
        own_cluster.dev("fault", "partition", "writer:0")
        send(push, series(2, 5))
        receiver.await_metric("spooled_total", spooled + 7)
        own_cluster.dev("heal")
        verdict = receiver.verdict()
        assert (verdict["series"], verdict["complete"]) == ("run/2-X", True)
        assert receiver.stop() == 3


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


def test_a_series_that_awaits_its_trigger_is_not_ended_by_an_earlier_one_from_the_spool(
    own_cluster,
    detector,  # noqa: F811
    disk,
):
    push, port = detector
    earlier, armed = series(1, 4)[:3], series(2, 3)
    with disk.receiving(own_cluster, port, "run", "--host", "writer:0") as receiver:
        own_cluster.dev("fault", "partition", "writer:0")
        send(push, earlier)
        receiver.await_metric("spooled_total", len(earlier))
    own_cluster.dev("heal")
    # A large spool or a slow cluster holds its messages up in the same way.
    disk.suffer("open")
    with disk.receiving(own_cluster, port, "run", "--series", "1") as receiver:
        receiver.await_log("connected")
        send(push, armed[:1])
        await_acknowledged(receiver, 1)
        disk.suffer("")
        assert receiver.verdict()["series"] == "run/1-X"
        # Time for the other to be given up too.
        time.sleep(3)
        assert receiver.process.poll() is None, "it left the detector in mid-series"
        send(push, armed[1:])
        verdict = receiver.verdict()
        assert (verdict["series"], verdict["complete"]) == ("run/2-X", True)


def test_a_series_that_the_spool_completes_while_the_receiver_stops_is_called_complete(
    own_cluster,
    detector,  # noqa: F811
    disk,
):
    push, port = detector
    messages = series(1, 3)
    with disk.receiving(own_cluster, port, "run", "--host", "writer:0") as receiver:
        receiver.await_log("connected")
        own_cluster.dev("fault", "partition", "writer:0")
        send(push, messages)
        receiver.await_metric("spooled_total", len(messages))
        receiver.await_metric("memory_bytes", 0)
        disk.suffer("open sync")
        # Time for each to be read again.
        time.sleep(5)
        own_cluster.dev("heal")
        send(push, series(2, 1))
        seen = await_complete(receiver, "run/2-X")
        receiver.process.terminate()
        if "run/1-X" not in seen and receiver.verdict()["complete"]:
            seen.add("run/1-X")
        disk.suffer("sync")
        # On a loaded machine it may not need the disk again, and have ended.
        with suppress(OSError):
            await_acknowledged(receiver, len(messages) + 3)
        disk.suffer("")
        assert receiver.process.wait() == 0
        await_complete(receiver, *{"run/1-X"} - seen)


@pytest.mark.parametrize("name", ["bad.series", "bad.message"])
def test_one_file_that_cannot_be_read_does_not_keep_the_spool_shut(
    own_cluster,
    detector,  # noqa: F811
    tmp_path,
    name,
):
    push, port = detector
    spool, messages = tmp_path / "spool", series(1, 3)
    with receiving(own_cluster, port, "run", spool, "--host", "writer:0") as receiver:
        own_cluster.dev("fault", "partition", "writer:0")
        send(push, messages)
        receiver.await_metric("spooled_total", len(messages))
    own_cluster.dev("heal")
    # Every call on a link to itself fails, as on a file whose inode is in a bad sector.
    next(spool.rglob("*.message")).with_name(name).symlink_to(name)
    with receiving(own_cluster, port, "run", spool) as receiver:
        await_acknowledged(receiver, len(messages), seconds=30)
        await_complete(receiver, "run/1-X")
        assert receiver.stop() == (4 if name == "bad.message" else 0)


def test_a_series_with_no_end_gets_its_verdict_although_the_next_one_is_soon_complete(
    cluster,
    run,
    detector,  # noqa: F811
    tmp_path,
):
    push, port = detector
    with receiving(cluster, port, run, tmp_path, "--series", "2") as receiver:
        send(push, series(1, 4)[:3] + series(2, 1))
        assert receiver.process.wait(60) == 3
        verdicts = {it["series"]: it["complete"] for it in map(json.loads, receiver.process.stdout)}
    assert verdicts == {f"{run}/1-X": False, f"{run}/2-X": True}


# Nothing can rename or remove a file whose inode is in a bad sector.
BAD_INODE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>

int rename(const char *from, const char *to) {
    if (strstr(from, "/bad.")) return errno = EIO, -1;
    return ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(from, to);
}
"""


@pytest.mark.parametrize("name", ["0/bad.draft", "1/bad.message", "1/bad.series"])
def test_one_file_that_cannot_be_moved_does_not_keep_the_spool_shut(
    own_cluster,
    detector,  # noqa: F811
    tmp_path,
    name,
):
    push, port = detector
    spool, messages = tmp_path / "spool", series(1, 3)
    with receiving(own_cluster, port, "run", spool, "--host", "writer:0") as receiver:
        own_cluster.dev("fault", "partition", "writer:0")
        send(push, messages)
        receiver.await_metric("spooled_total", len(messages))
    own_cluster.dev("heal")
    bad = next(spool.iterdir()) / name
    bad.parent.mkdir(exist_ok=True)
    bad.symlink_to(bad.name)
    with receiving(with_library(own_cluster, tmp_path, BAD_INODE), port, "run", spool) as receiver:
        await_acknowledged(receiver, len(messages), seconds=30)
        await_complete(receiver, "run/1-X")
        assert receiver.stop() == (0 if bad.suffix == ".series" else 4)


# The spool gives back 500 messages a second, and its syncs take no time.
SLOW_READS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <string.h>
#include <unistd.h>

ssize_t read(int file, void *into, size_t most) {
    static pthread_mutex_t head = PTHREAD_MUTEX_INITIALIZER;
    ssize_t got = ((ssize_t (*)(int, void *, size_t))dlsym(RTLD_NEXT, "read"))(file, into, most);
    if (got > 10 && !memcmp(into, "run/1-X/0", 9)) {
        pthread_mutex_lock(&head);
        usleep(2000);
        pthread_mutex_unlock(&head);
    }
    return got;
}
int fsync(int file) { return 0; }
int fdatasync(int file) { return 0; }
"""


def test_a_stop_does_not_wait_until_a_large_spool_is_sent(
    own_cluster,
    detector,  # noqa: F811
    tmp_path,
):
    push, port = detector
    spool, slow = tmp_path / "spool", with_library(own_cluster, tmp_path, SLOW_READS)
    messages = [message("image", image_id=index, data=b"x") for index in range(10_000)]
    with receiving(slow, port, "run", spool, "--host", "writer:0") as receiver:
        own_cluster.dev("fault", "partition", "writer:0")
        send(push, messages)
        while len(list(spool.rglob("*.message"))) < len(messages):
            time.sleep(0.2)
    own_cluster.dev("heal")
    with receiving(slow, port, "run", spool) as receiver:
        await_acknowledged(receiver, 1000)
        assert receiver.stop() == 4
