"""Times one writer or one server among cheap peers. The figures are not durable. See README.md."""

import argparse
import collections
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

WORKLOAD = """
duration_s = 4
warmup_s = 1.5
[cluster]
servers = {servers}
racks = {servers}
[disk]
discard = true
[writers]
count = {writers}
in_flight = {in_flight}
share_transfers = false
sizes = [[4000000, 1.0]]
"""
PARTS = {
    "writer": ("client writer:0", {"servers": 6, "writers": 1, "in_flight": 128}),
    "server": ("server 0", {"servers": 3, "writers": 2, "in_flight": 64}),
}

Thread = tuple[str, str, str]


def processes(folder: str) -> dict[str, str]:
    """Returns the role of each of the cluster's processes, by its id."""
    roles = {}
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            words = path.read_text().rstrip("\0").split("\0")
        except OSError:
            continue
        if words[1:2] == ["lab"] and words[2].startswith(folder):
            roles[path.parent.name] = " ".join(words[-2:])
    return roles


def seconds_of_threads(roles: dict[str, str]) -> dict[Thread, float]:
    seconds = {}
    for pid, role in roles.items():
        for task in Path(f"/proc/{pid}/task").glob("*"):
            try:
                name, ran = (task / "comm").read_text().strip(), (task / "schedstat").read_text()
            except OSError:
                continue
            seconds[role, name, task.name] = int(ran.split()[0]) / 1e9
    return seconds


def set_apart(roles: dict[str, str], real: str, count: int) -> None:
    cores = sorted(os.sched_getaffinity(0))
    for pid, role in roles.items():
        own = ",".join(map(str, cores[:count] if role == real else cores[count:]))
        subprocess.run(["taskset", "-a", "-p", "-c", own, pid], capture_output=True)


def idle_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[4]) / os.sysconf("SC_CLK_TCK")


def describe_threads(roles: dict[str, str], real: str, span: float) -> str:
    """Gives the cores that each kind of thread used, with the number of threads and the busiest one."""
    before, idle = seconds_of_threads(roles), idle_seconds()
    time.sleep(span)
    kinds = collections.defaultdict(list, idle=[(idle_seconds() - idle) / span])
    for thread, after in seconds_of_threads(roles).items():
        role, name, _ = thread
        owner = "" if role == real else role[0] + ":"
        kinds[owner + name].append((after - before.get(thread, 0)) / span)
    busy = sorted(it for it in kinds.items() if sum(it[1]) >= 0.1)
    return " ".join(f"{kind}={sum(of):.1f}/{len(of)}^{max(of):.2f}" for kind, of in busy)


def describe_profile(data: str, name: str, lines: int) -> str:
    command = ["perf", "report", "-i", data, "--stdio", "--sort", "comm,sym", "--comms", name]
    text = subprocess.run([*command, "--percentage", "relative"], capture_output=True, text=True).stdout
    rows = re.findall(r"^ +([0-9.]+)% +\[.\] +(.*?) *(?:- +- *)?$", text, re.MULTILINE)[:lines]
    return f"  {name}: " + " ".join(f"{float(part):.0f}:{sym.split('::')[-1][:22]}" for part, sym in rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("part", choices=PARTS)
    parser.add_argument("--profile", action="append", default=[], metavar="THREAD")
    parser.add_argument("--lines", type=int, default=12)
    parser.add_argument("--own-cores", type=int, help="give the real part so many to itself")
    parser.add_argument("--all-real", action="store_true")
    options, rest = parser.parse_known_args()
    real, shape = PARTS[options.part]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        Path(folder, "load.toml").write_text(WORKLOAD.format(**shape))
        command = [options.binary, "bench", f"{folder}/load.toml", "--fabric", "multicast", "--json"]
        environment = os.environ | ({} if options.all_real else {"REAL": real})
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        bench = subprocess.Popen([*command, "--dir", folder, *rest], env=environment, **pipes)
        said = ""
        while "Running the load" not in said and (line := bench.stderr.readline()):
            said += line
        time.sleep(0.5)
        roles = processes(folder)
        if options.own_cores:
            set_apart(roles, real, options.own_cores)
        time.sleep(1.5)
        threads = describe_threads(roles, real, 1)
        if options.profile:
            pid = next(pid for pid, role in roles.items() if role == real)
            record = ["perf", "record", "-F", "1500", "-o", f"{folder}/perf", "-p", pid]
            subprocess.run([*record, "sleep", "0.7"], capture_output=True)
        output, errors = bench.communicate(timeout=60)
        if not output:
            sys.exit((said + errors)[-500:])
        report = json.loads(output)
        print(
            f"{options.part} {report['goodput_mb_s']:.0f} MB/s, reads {report['read_mb_s'] or 0:.0f},"
            f" p50 {report['ack_ms']['p50']:.0f} ms, {report['cores_busy']['all']:.1f} cores,"
            f" sent {report['writer_bytes_per_byte']:.3f}, narrowed {report['narrowed_share']:.2f},"
            f" exit {bench.returncode}\n  {threads}"
        )
        for name in options.profile:
            print(describe_profile(f"{folder}/perf", name, options.lines))


main()
