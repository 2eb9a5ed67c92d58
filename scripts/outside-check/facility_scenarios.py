"""Scenarios for series, ranges, groups, rights, quotas, sealing and the archive.

In each, the nodes go through the same `faults`, while users and an operator go on with their work.
Everything is then read back and retired, so that `Cluster.finish` meets only the ordinary load.
"""

import itertools
import json
import random
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from cluster import BINARY, OPERATOR, Cluster, Setup
from facility_record import Notebook, Use, read_uses
from record import fingerprint, now
from scenarios import outage

Spec = dict[str, Any]
USER: Spec = dict(key=None, timeout=5, peer=None, series=None, group=None, patience=10, run_s=3600)
USER.update(transport=None, mount=None)
CUT_OFF = ["writer:0", "reader:0"]
EXIT_CODES = {0: "ok", 4: "Unavailable", 5: "NoMajority", 6: "Busy"}


def faults(c: Cluster) -> None:
    c.wait(3)
    for kind in c.random.sample(("kill", "pause", "partition", "power_loss"), 4):
        targets = c.leader() + c.random.choice((c.followers, c.others))(1)
        if kind == "partition":
            outage(c, kind, targets + CUT_OFF, 2 * USER["timeout"] + 2)
        else:
            outage(c, kind, targets, 4)
        c.wait(2)
    c.fault("power_loss", c.servers)
    c.start()
    c.healthy(promise="D8")
    c.wait(4)


class Facility(Notebook):
    """The operator, who starts the users' processes and records each order."""

    def __init__(self, c: Cluster, **cluster: float) -> None:
        super().__init__(c.folder, "operator")
        if not c.servers:
            c.up(**{"servers": 8, "repair_after": 3, **cluster})
        c.load("s", 200, [0, 1])
        self.c, self.random = c, random.Random(f"{c.seed}-operator")
        self.users: dict[str, Spec] = {}
        self.loads: list[Spec] = []
        self.archive = c.home.parent / "archive"
        self.archive.mkdir()
        self.place = str(self.archive)

    def user(self, load: Spec, role: str, host: str, **more: Any) -> str:
        spec = {**USER, **load, **more, "role": role, "host": host}
        name = spec["name"] = f"{spec['run']}-{spec['group'] or role}{len(self.users)}"
        self.users[name], text = spec, json.dumps(spec)
        with open(self.c.folder / "clients.jsonl", "a") as clients:
            clients.write(text + "\n")
        program = Path(__file__).with_name("facility_client.py")
        command = *self.c.at(host), sys.executable, program, self.c.folder, text
        self.c.processes[name] = self.spawn(*command)
        while not (self.c.folder / f"uses-{name}.jsonl").exists():
            if self.c.processes[name].poll():
                raise Setup(f"{name} did not start; see clients.log")
            time.sleep(0.02)
        return name

    def spawn(self, *command: object) -> "subprocess.Popen[bytes]":
        with open(self.c.folder / "clients.log", "a") as log:
            return self.c.spawn(*command, stdout=log, stderr=log)

    def load(self, run: str, rate: int, peers: int = 2, readers: int = 2, **more: Any) -> Spec:
        """Writers who make `rate` items a second between them, and readers."""
        load = dict(more, run=run, rate=rate, peers=peers, began=now() + 0.5, seed=self.c.seed)
        for peer in range(peers):
            self.user(load, "load", f"writer:{peer}", peer=peer)
        for reader in range(readers):
            self.user(load, "load", f"reader:{reader}")
        self.loads.append(load)
        return load

    def running(self, role: str) -> list[str]:
        return [n for n, it in self.users.items() if it["role"] == role and n in self.c.processes]

    def upset(self, name: str) -> None:
        """Freezes a user, or ends it with or without warning and starts another in its place."""
        spec, how = self.users[name], self.random.choice(("kill", "kill", "terminate", "freeze"))
        self.note(Use("upset", spec["run"], name, now(), now(), detail=how))
        if how == "freeze":
            return self.c.freeze_client(name, 3.5)
        process = self.c.processes.pop(name)
        getattr(process, how)()
        self.user(spec, spec["role"], spec["host"])
        process.wait(120)

    def during_faults(self, pause: float) -> Iterator[int]:
        """Counts, with pauses, for as long as the faults last."""
        with ThreadPoolExecutor(1) as pool:
            done = pool.submit(faults, self.c)
            for turn in itertools.count():
                time.sleep(pause)
                if done.done():
                    return done.result()
                yield turn

    def order(self, op: str, run: str, *command: object, detail: object = None) -> bool:
        start = now()
        done = self.c.cli(*command, "--host", OPERATOR, "--timeout", 5, must=False)
        answer = EXIT_CODES.get(done.returncode, f"exit {done.returncode}")
        self.note(Use(op, run, "", start, now(), answer, done.stderr.decode()[-200:], detail))
        return answer == "ok"

    def insist(self, op: str, run: str, *command: object, detail: object = None) -> None:
        give_up = now() + 60
        while not self.order(op, run, *command, detail=detail):
            if now() > give_up:
                raise Setup(f"{command} failed for a minute; see uses-operator.jsonl")
            time.sleep(0.3)

    def quota(self, run: str, limit: int) -> None:
        self.insist("quota", run, "quota", "set", run, "--bytes", limit, detail=limit)

    def key(self, name: str, prefix: str, *more: str) -> str:
        done = self.c.cli("keys", "issue", "writer", "--name", name, "--prefix", prefix, *more)
        return done.stdout.decode().strip()

    def lose_the_log(self) -> None:
        c = self.c
        c.lose_logs(c.fault("power_loss", c.leader() + c.followers(2)))
        c.start()
        c.wait(2)
        c.between_logs()

    def recover(self) -> None:
        self.recover_and_reopen()
        self.c.healthy(promise="D18")

    def recover_and_reopen(self) -> None:
        self.lose_the_log()
        self.reopen_the_withheld()

    def reopen_the_withheld(self) -> None:
        """Gives up the IDs that are withheld, as under a quota. The judge checks each of them."""
        c, begin = self.c, now()
        done = c.cli("recover", "--yes", "--json", "--host", OPERATOR, must=False)
        report = json.loads(done.stdout or "{}")
        ids = report.get("withheld_chunks", [])
        c.event("recover", [OPERATOR], begin, options=(), withheld=ids)
        lost = report.get("chunks_without_a_copy") or report.get("files_that_lost_a_part")
        c.expect("D18", "recovers", done.returncode == 0 and not lost, done.stderr.decode()[-400:])
        c.expect("D18", "no-doubt-with-every-disk", not report.get("doubtful_runs"), report)
        withheld = [id.rpartition("/") for id in ids]
        self.note(*(Use("withheld", inner, item, begin, now()) for inner, _, item in withheld))
        if withheld:
            c.recover_with_faults("--reopen", "")
        c.healthy(promise="D18")

    @contextmanager
    def damaged(self, run: str, how: str) -> Iterator[None]:
        """A run's archive is `absent`, or its largest file of chunks is `lost` or `rotten`."""
        path, aside = self.archive / run, self.archive.with_name("aside")
        if how != "absent":
            files = [*path.glob("[0-9]*"), *path.glob(".chunkcast-archive/pack-*")]
            path = max(files, key=lambda file: file.stat().st_size)
        start = now()
        path.rename(aside)
        if how == "rotten":
            data = bytearray(aside.read_bytes())
            data[self.random.randrange(len(data))] ^= 1
            path.write_bytes(data)
        yield
        aside.replace(path)
        self.note(Use("damage", run, "", start, now(), detail=how))

    def end_loads(self) -> None:
        self.c.end(self.running("load") + self.running("stray"))
        for load in self.loads:
            if "series" in load:
                run, frames = load["run"], int((now() - load["began"]) * load["rate"]) + 2
                self.insist("end", run, "series", "end", run, frames, detail=frames)

    def unpack(self, run: str) -> None:
        start, folder = now(), self.archive.with_name("unpacked") / run
        code = self.c.cli("archived", "unpack", run, self.place, folder, must=False).returncode
        files = {path.name: fingerprint(path.read_bytes()) for path in folder.glob("*")}
        self.note(Use("unpack", run, "", start, now(), f"exit {code}" if code else "ok", "", files))

    def finish(self) -> None:
        """Reads the archives while the cluster has no power, and then everything through it."""
        c = self.c
        c.end(self.running("follow") + self.running("work"), False)
        uses = read_uses(c.folder)
        c.fault("power_loss", c.servers)
        for run in {it.run for it in uses if it.op == "stage" and it.detail == "evicted"}:
            self.unpack(run)
        c.start()
        c.healthy(promise="D8")
        offered = {(it.run, it.item) for it in uses if it.op == "offer"}
        (c.folder / "items").write_text(json.dumps(sorted(offered)))
        c.end([self.user(it, "read_back", "reader:2", timeout=30) for it in self.loads], False)
        (c.folder / "items").unlink()
        for load in self.loads:
            c.retire(load["run"])


def series(c: Cluster) -> None:
    """Hosts write series in turns, by modules and in shared blocks. They race, freeze and die."""
    f = Facility(c)
    turns = dict(shape=[1000], hosts=3, turn_frames=10, block_frames=100)
    for load in (
        f.load("turns", 1000, peers=3, sizes=(1000, 1000), series=turns),
        f.load("modules", 300, sizes=(0, 40_000), series=dict(modules=2)),
        f.load("crowd", 200, peers=3, sizes=(0, 3000), series=dict(block_frames=64)),
    ):
        f.user(load, "follow", f.random.choice(("reader:0", "reader:1")))
    for _ in f.during_faults(0.5):
        f.upset(f.random.choice([n for n in f.running("load") if f.users[n]["peer"] is not None]))
    f.recover()
    c.wait(3)
    f.end_loads()
    f.finish()


def groups(c: Cluster) -> None:
    """Two groups each share a series and a run. One's workers die, freeze, leave or are cut off."""
    f = Facility(c)
    for load in (
        f.load("frames", 500, readers=0, sizes=(0, 4000), series=dict(modules=2)),
        f.load("chunks", 200, readers=0, sizes=(0, 4000), run_s=10),
    ):
        for n in range(2):
            f.user(load, "work", f"reader:{n + 2}", group="steady")
            f.user(load, "work", f"reader:{n}", group="shaky", patience=2)
        f.user(load, "work", "reader:4", group="shaky")
    for _ in f.during_faults(0.7):
        f.upset(f.random.choice([n for n in f.running("work") if f.users[n]["patience"] == 2]))
    outage(c, "power_loss", c.servers, USER["patience"] + 1)
    c.healthy(promise="D8")
    c.wait(2)
    f.insist("seal", "chunks", "seal", "chunks")
    f.end_loads()
    f.finish()


def rights(c: Cluster) -> None:
    """Limited keys stray, expire and are revoked, and writers race for the last of their quotas."""
    f, sizes = Facility(c), (0, 20_000)
    f.quota("mx1", 1_000_000)
    f.quota("mx1/r1", 500_000)
    key = f.key("mx1", "mx1")
    f.load("mx1", 200, peers=3, sizes=sizes, run_s=10, key=key)
    other = f.load("mx10", 100, sizes=sizes, key=f.key("mx10", "mx10"))
    expiry, deadline = int(time.time()) + 15, now() + 15
    when = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(expiry))
    revoked, expired = f.key("revoked", "mx10"), f.key("expired", "mx10", "--expires", when)
    f.note(Use("expire", "", "", deadline - 1, deadline, detail=expired))

    def use_doomed_keys() -> None:
        for doomed in revoked, expired:
            f.user(other, "load", "writer:2", key=doomed, peer=0)
            f.user(other, "load", "reader:0", key=doomed)

    use_doomed_keys()
    for host in "reader:0", "reader:1":
        f.user(other, "stray", host, key=key)
    c.fault("kill", c.leader() + c.others(1))
    f.insist("revoke", "", "keys", "revoke", "revoked", detail=revoked)
    c.start()
    for turn in f.during_faults(2):
        f.quota("mx1", 1000 if turn % 4 == 3 else (turn + 2) * 1_000_000)
    f.recover_and_reopen()
    use_doomed_keys()
    c.wait(4)
    f.end_loads()
    f.finish()


def archives(c: Cluster) -> None:
    """Runs are sealed under their writers, archived by commands that die, damaged and evicted."""
    f = Facility(c)
    large = f.load("large", 30, sizes=(0, 1_500_000), run_s=6)
    f.load("packed", 400, sizes=(0, 3000))

    def put_away(run: str) -> None:
        killed = f.spawn(BINARY, "archive", run, f.archive, "--host", OPERATOR)
        f.note(Use("archive", run, "", now(), now(), "killed"))
        time.sleep(f.random.uniform(0.05, 0.4))
        killed.kill()
        f.insist("archive", run, "archive", run, f.archive)
        with f.damaged(run, f.random.choice(("absent", "lost", "rotten"))):
            f.order("evict", run, "evict", run, "--yes")
        f.insist("evict", run, "evict", run, "--yes")
        with f.damaged(run, f.random.choice(("absent", "lost", "rotten"))):
            time.sleep(1)

    sealed = set()
    for _ in f.during_faults(0.2):
        number, age = divmod(now() - large["began"], large["run_s"])
        run = f"large/r{number:.0f}"
        if age > 2 and run not in sealed and f.order("seal", run, "seal", run):
            sealed.add(run)
            put_away(run)
    c.fault("kill", c.leader())
    f.insist("seal", "packed/r0", "seal", "packed/r0")
    put_away("packed/r0")
    c.start()
    c.wait(5)
    f.end_loads()
    f.finish()


def tiers(c: Cluster) -> None:
    """Two `tier`s at once are killed again and again. At first their archive is absent."""
    f = Facility(c)
    f.load("aging", 100, sizes=(0, 300_000), run_s=2)
    policy = c.home / "tier.toml"
    rule = f'runs = "aging/*"\narchive = "{f.archive}"\narchive_after_s = 1\nevict_after_s = 2\n'
    policy.write_text(f"every_s = 1\n[[rule]]\n{rule}")
    command = BINARY, "tier", policy, "--host"
    with f.damaged("", "absent"):
        f.note(Use("tier", "aging", "", now(), now(), "started"))
        running = {host: f.spawn(*command, host) for host in ("reader:0", "reader:3")}
        c.wait(9)
    for _ in f.during_faults(1.5):
        host = f.random.choice(list(running))
        running[host].kill()
        running[host] = f.spawn(*command, host)
    f.end_loads()
    give_up, stages = now() + 60, set[str]()
    while stages != {"evicted"} and now() < give_up:
        c.wait(0.5)
        runs = json.loads(c.cli("runs", "aging", "--json", "--host", OPERATOR).stdout)
        stages = {run.get("stage", "open") for run in runs}
    c.expect("D39", "tier-catches-up", stages == {"evicted"}, sorted(stages))
    for process in running.values():
        process.kill()
    f.recover()
    f.finish()


FACILITY_SCENARIOS = {it.__name__: it for it in (series, groups, rights, archives, tiers)}
