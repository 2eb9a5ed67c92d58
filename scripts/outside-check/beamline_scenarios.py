"""Scenarios for what a beamline's staff are promised: orders, other archives, shares and costs."""

import json
import os
import re
import socket
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import BINARY, OPERATOR, QUIET, Cluster, Setup
from facility_record import Use, read_uses
from facility_scenarios import Facility
from proposal import Proposal
from record import now
from scenarios import outage

NEED_MINIO = ["buckets"]


def proposals(c: Cluster) -> None:
    """Limited admins, quotas, evicted series and their groups, by the command line."""
    f = Facility(c)
    c.cli("put", "neighbour/0", "-")
    for turn in f.during_faults(0.1):
        Proposal(c, f"p{turn}", f.archive).live()
    c.retire("neighbour")


class Bucket:
    """A real S3 server, on loopback."""

    def __init__(self, c: Cluster) -> None:
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            self.c, self.address = c, probe.getsockname()
        self.folder = c.home.with_name("minio")
        (self.folder / "tape").mkdir(parents=True)
        self.place = "s3://tape/raw?endpoint=http://{}:{}".format(*self.address)
        c.environment.update(
            dict.fromkeys(("MINIO_ROOT_USER", "CHUNKCAST_ARCHIVE_ACCESS_KEY_ID"), "check"),
            **dict.fromkeys(("MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"), "off"),
            MINIO_ROOT_PASSWORD="check-secret",
            CHUNKCAST_ARCHIVE_SECRET_ACCESS_KEY="check-secret",
            NO_PROXY="127.0.0.1",
        )
        self.start()

    def start(self) -> None:
        words = "--address", "{}:{}".format(*self.address), "--certs-dir", self.folder / ".certs"
        self.process = self.c.spawn("minio", "server", self.folder, *words, **QUIET)
        give_up = now() + 60
        while b"missing" not in self.c.cli("archived", "ls", "no", self.place, must=False).stderr:
            if now() > give_up:
                raise Setup("minio does not serve")
            time.sleep(0.1)


def buckets(c: Cluster) -> None:
    """Runs, and a series under its writers, are put away in an S3 server that keeps dying."""
    f, bucket = Facility(c), Bucket(c)
    f.place = bucket.place
    large = f.load("large", 20, sizes=(0, 1_500_000), run_s=6)
    frames = f.load("frames", 200, sizes=(0, 4000), series=dict(modules=2))

    def put_away(run: str) -> None:
        killed = f.spawn(BINARY, "archive", run, f.place, "--host", OPERATOR)
        f.note(Use("archive", run, "", now(), now(), "killed"))
        time.sleep(f.random.uniform(0.05, 0.4))
        killed.kill()
        f.insist("archive", run, "archive", run, f.place)
        start = now()
        bucket.process.kill()
        bucket.process.wait()
        f.order("evict", run, "evict", run, "--yes")
        bucket.start()
        f.note(Use("damage", "", "", start, now(), detail="down"))
        f.insist("evict", run, "evict", run, "--yes")

    for _ in f.during_faults(1):
        put_away(f"large/r{(now() - large['began'] - 1) // large['run_s']:.0f}")
    count = int((now() - frames["began"] + 120) * frames["rate"])
    f.insist("end", "frames", "series", "end", "frames", count, detail=count)
    c.fault("kill", c.leader())
    f.insist("seal", "frames", "seal", "frames")
    put_away("frames")
    c.start()
    f.user(frames, "follow", "reader:1")
    for n in range(2):
        f.user(frames, "work", f"reader:{n + 2}", group="steady")
    c.wait(5)
    c.end(f.running("load"))
    f.finish()


def fullness(c: Cluster) -> None:
    """A cluster takes more than its space. Only its fullness makes `tier` evict."""
    f = Facility(c, disk_gb=0.5)
    f.load("filling", 60, sizes=(0, 3_000_000), run_s=2)
    policy = c.home / "tier.toml"
    rule = f'runs = "filling/*"\narchive = "{f.archive}"\narchive_after_s = 1\n'
    policy.write_text(f"every_s = 2\nevict_above = 0.5\nevict_down_to = 0.4\n[[rule]]\n{rule}")
    f.note(Use("tier", "filling", "", now(), now(), "started"))
    command = BINARY, "tier", policy, "--host", "reader:3"
    tier = f.spawn(*command)
    for _ in f.during_faults(6):
        tier.kill()
        tier = f.spawn(*command)
    c.wait(30)  # until the last eviction owes nothing to the spare copies that faults leave
    f.end_loads()

    def used(status: dict[str, dict[str, int]]) -> float:
        space = status["space"]
        return 1 - (space["free_bytes"] + space["uncertain_bytes"]) / space["capacity_bytes"]

    c.expect("D39", "tier-makes-room", c.until(60, lambda s: used(s) < 0.5), c.status["space"])
    c.wait(5)
    tier.kill()
    runs = json.loads(c.cli("runs", "filling", "--json", "--host", OPERATOR).stdout)
    stages = [run.get("stage") for run in sorted(runs, key=lambda run: run["last_commit"])]
    if "evicted" not in stages:
        raise Setup("the cluster never filled")
    c.expect("D39", "tier-frees-no-more", used(c.status) > 0.2, c.status["space"])
    stay = stages[stages.count("evicted") :]
    c.expect("D39", "oldest-go-first", "evicted" not in stay, stages)
    f.finish()


def puts(c: Cluster, run: str, begin: float, end: float) -> list[Use]:
    uses = (it for it in read_uses(c.folder) if it.op == "put" and begin < it.start < end)
    return [it for it in uses if it.run.partition("/")[0] == run]


def p99(uses: list[Use]) -> float:
    return statistics.quantiles((it.end - it.start for it in uses), n=100, method="inclusive")[-1]


def shares(c: Cluster) -> None:
    """Beamlines of one and of four processes, and a reader, fill the ports beside a modest one."""
    f, sizes = Facility(c, servers=6, server_link_mbit=2000), (1_000_000, 1_000_000)
    c.fault("slow_link", c.servers, "--factor", 0.1)

    def beamline(name: str, rate: int, role: str, hosts: list[int]) -> list[str]:
        load = f.load(name, rate, peers=0, readers=0, sizes=sizes, key=f.key(name, name))
        return [f.user(load, role, f"writer:{n}", peer=n) for n in hosts]

    beamline("modest", 5, "pace", [2])
    c.wait(3)
    calm = now(), now() + 15
    c.wait(15)
    greedy = beamline("one", 1, "flood", [3]) + beamline("four", 1, "flood", [4, 5, 6, 7])
    key = f.key("readers", "modest", "--beamline", "readers")
    greedy.append(f.user(f.loads[0], "devour", "reader:2", key=key))
    c.wait(4)
    strained = now(), now() + 15
    c.wait(15)
    c.end(greedy + f.running("pace"))
    c.heal()

    modest = puts(c, "modest", *strained)
    for put in modest:
        kept = put.answer == "ok" and put.end - put.start < 2
        c.expect("D41", "modest-loses-no-frame", kept, put)
    waits = p99(puts(c, "modest", *calm)), p99(modest)
    c.expect("D41", "modest-p99-within-twice", waits[1] <= 2 * waits[0], waits)
    got = [sum(it.answer == "ok" for it in puts(c, run, *strained)) for run in ("one", "four")]
    if min(got) < len(modest) > max(got):
        raise Setup(f"the modest beamline was beyond its share: {len(modest)} beside {got}")
    c.expect("D41", "processes-gain-no-share", max(got) <= 1.5 * min(got), got)
    f.finish()


def costs(c: Cluster) -> None:
    """When calm: a lone frame's wait, a range on a slow link, and the frames of lost workers."""
    f = Facility(c, writer_link_mbit=2000)
    lone = f.load("lone", 1, peers=0, readers=0, sizes=(1000, 1000), series=dict(shape=[1000]))
    c.end([f.user(lone, "time_lone_frames", "writer:2")], False)
    waits = [it.detail for it in read_uses(c.folder) if it.op == "lone"]
    frame, chunk = map(statistics.median, zip(*waits, strict=True))
    c.expect("D42", "pack-leaves-in-20ms", frame - chunk <= 0.02, (frame, chunk))

    data, host = f.random.randbytes(4_000_000), "reader:2"
    c.cli("put", "ranges/0", "-", input=data)
    c.fault("slow_link", [host], "--factor", 0.002)

    def time_of(offset: int, length: int) -> float:
        start, words = now(), ("get", "ranges/0", "--timeout", 60, "--host", host)
        got = c.cli(*words, "--range", f"{offset}:{length}").stdout
        c.expect("D33", "range-is-a-slice", got == data[offset : offset + length], (offset, length))
        return now() - start

    whole = time_of(0, len(data))
    if whole < 4:
        raise Setup("the reader's link is not slow")
    for offset in f.random.sample(range(len(data)), 10):
        part = time_of(offset, 4096)
        c.expect("D33", "range-moves-little", part < whole / 10, (offset, part, whole))
    c.heal()

    c.cli("seal", "ranges")
    for how, limit in ("terminate", 3), ("kill", 10 + 3):
        words, mark = ("follow", "ranges", "--group", how, "--host", OPERATOR), f.archive / how
        worker = f.spawn(BINARY, *words, "--", "sh", "-c", f"touch {mark}; sleep 1; exit 1")
        while not mark.exists() and worker.poll() is None:
            time.sleep(0.02)
        if how == "kill":
            worker.kill()
        worker.wait(30)
        start, show = now(), "echo $CHUNKCAST_REDELIVERED $0"
        got = c.cli(*words, "--", "sh", "-c", show).stdout.decode()
        took = now() - start
        c.expect("D46", "frames-pass-on", got == "1 ranges/0\n" and took < limit, (how, got, took))
    for run in "lone", "ranges":
        c.retire(run)


def overheard(c: Cluster) -> None:
    """A tap on the switch sees a plain datagram, and nothing that any key writes."""
    c.up(servers=6, multicast=True)
    c.own_ports()
    c.load("s", 100, [0, 1])
    words = sys.executable, Path(__file__).with_name("stranger.py"), c.ports["bridge"], c.seed
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    tap = c.spawn(*c.at("writer:7"), *words, **pipes)
    key = c.cli("keys", "issue", "writer", "--name", "mx1", "--prefix", "mx1").stdout.decode()
    print("listen", 0, file=tap.stdin)
    tap.stdout.readline()  # or the puts could be over before the tap has started

    def sightings(*options: str) -> int:
        secret = os.urandom(8).hex()
        print("count", secret, 8, file=tap.stdin)
        with ThreadPoolExecutor(1) as pool:
            fault = pool.submit(outage, c, "kill", c.leader(), 1)
            for n, size in enumerate((1, 100, 100_000) * 3):
                put = BINARY, "put", f"mx1/{secret}/{n}", "-", "--host", "writer:2", *options
                command, data = [*c.at("writer:2"), *put], secret.encode() * size
                subprocess.check_output(command, input=data, env=c.environment, timeout=60)
        fault.result()
        return int(tap.stdout.readline())

    server = re.findall(r"address = .([\d.]+):", (c.home / "cluster.toml").read_text())[0]
    plain = f"for _ in {{1..20}}; do echo {'plain' * 20} >/dev/udp/{server}/9; sleep 0.1; done"
    print("count plain 3", file=tap.stdin)
    subprocess.run([*c.at("writer:2"), "bash", "-c", plain], check=True)
    if not int(tap.stdout.readline()):
        raise Setup("the tap sees nothing")
    for options in (), ("--key", key.strip()):
        seen = sightings(*options)
        c.expect("D47", "nothing-is-overheard", not seen, seen)
        c.healthy()
    c.retire("mx1")


BEAMLINE_SCENARIOS = {
    it.__name__: it for it in (proposals, buckets, fullness, shares, costs, overheard)
}
