"""Runs one job apart from the others, measures it, and ends whatever it leaves running.

The only argument is JSON from `runner.py`. The job's output goes to standard error, and the
measurements go to standard output, as JSON.
"""

import contextlib
import ctypes
import fcntl
import json
import os
import resource
import shutil
import signal
import socket
import struct
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from typing import Any

TICK_S = 0.05
FSYNC_EVERY_S = 0.5
# A wake-up or an fsync that takes longer than this is a stall.
STALL_S = 0.1
MAX_STALLS = 1000
# A process that waits for a hung file system cannot be killed at once.
SWEEP_PATIENCE_S = 30
ENDINGS = {signal.SIGHUP, signal.SIGINT, signal.SIGTERM}

PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER = 1, 36
CLONE_NEWNET = 0x40000000
SIOCSIFFLAGS, IFF_UP = 0x8914, 1

libc = ctypes.CDLL(None)
began = time.monotonic()
stalls: list[tuple[str, float, float]] = []


def timed(what: str, usual_s: float, action: Callable[[], Any]) -> Any:
    start = time.monotonic()
    result = action()
    late = time.monotonic() - start - usual_s
    if late > STALL_S and len(stalls) < MAX_STALLS:
        stalls.append((what, start - began, late))
    return result


def watch_disk(folder: str) -> None:
    with tempfile.TemporaryFile(dir=folder) as file:
        while True:
            os.pwrite(file.fileno(), b"x", 0)
            timed("an fsync took", 0, lambda: os.fsync(file.fileno()))
            time.sleep(FSYNC_EVERY_S)


def leave_the_network() -> None:
    """Only root may. Other users' jobs share the machine's loopback addresses, and lease them."""
    if libc.unshare(CLONE_NEWNET) == 0:
        with socket.socket() as any_socket:
            fcntl.ioctl(any_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))


def reap() -> dict[int, int]:
    """Returns the exit codes of the children that have ended, adopted ones included."""
    codes = {}
    with contextlib.suppress(ChildProcessError):
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            codes[ended[0]] = os.waitstatus_to_exitcode(ended[1])
    return codes


def wait_for(job: int, limit_s: float) -> int:
    while (code := reap().get(job)) is None:
        got = timed(
            "a wake-up was late by",
            TICK_S,
            lambda: signal.sigtimedwait({signal.SIGCHLD, *ENDINGS}, TICK_S),
        )
        if got and got.si_signo in ENDINGS:
            return -int(got.si_signo)
        if time.monotonic() - began > limit_s:
            print(f"The job was ended, since it ran for over {limit_s} s.", file=sys.stderr)
            return -signal.SIGKILL
    return code


def children() -> list[int]:
    with open(f"/proc/self/task/{os.getpid()}/children") as listing:
        return list(map(int, listing.read().split()))


def sweep() -> None:
    """Kills every descendant. Each becomes a child of this process when its own parent dies."""
    end = time.monotonic() + SWEEP_PATIENCE_S
    while (left := children()) and time.monotonic() < end:
        for child in left:
            os.kill(child, signal.SIGKILL)
        signal.sigtimedwait({signal.SIGCHLD}, TICK_S)
        reap()


def main(order: dict[str, Any]) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGCHLD, *ENDINGS})
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGTERM, 0, 0, 0)
    libc.prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    os.nice(order["niceness"])
    if order["cores"]:
        # Linux shares time among sessions first, so in the compilers' session a job would starve.
        os.setsid()
        os.sched_setaffinity(0, order["cores"])
    if order["is_offline"]:
        leave_the_network()
    scratch = tempfile.mkdtemp(prefix="test-", dir=order["scratch"])
    # Some tests run a program as another user.
    os.chmod(scratch, 0o1777)
    if order["watches_disk"]:
        threading.Thread(target=watch_disk, args=[scratch], daemon=True).start()
    try:
        job = os.posix_spawnp(
            order["command"][0],
            order["command"],
            {**os.environ, "TMPDIR": scratch},
            file_actions=[(os.POSIX_SPAWN_DUP2, 2, 1)],
            setpgroup=0,
            setsigmask=(),
            setsigdef=(signal.SIGPIPE, signal.SIGXFSZ),
        )
        code = wait_for(job, order["limit_s"])
    finally:
        sweep()
        shutil.rmtree(scratch, ignore_errors=True)
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    json.dump(
        {"code": code, "cpu_s": usage.ru_utime + usage.ru_stime, "stalls": stalls}, sys.stdout
    )


if __name__ == "__main__":
    main(json.loads(sys.argv[1]))
