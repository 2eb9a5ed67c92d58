"""Scenarios in which chains, several disks, mounts, archives, upgrades, a revoked server and
`recover` meet. They use real network namespaces and FUSE, and so need root.
"""

import errno
import json
import os
import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from cluster import BINARY, NEXT_BINARY, OLD_BINARY, OPERATOR, Cluster, Setup
from facility_record import Use
from facility_scenarios import CUT_OFF, USER, Facility, Spec, faults
from record import now
from scenarios import full_stop, holders_by_id, lose_every_log, outage

RACKS = 6
# No load but the one along chains uses this host.
CHAIN_HOST = "writer:3"
CHAINED = (256 << 10, 2_000_000)


class Shift(Facility):
    """Writers by multicast and along chains, and readers through the package and through mounts."""

    def __init__(self, c: Cluster) -> None:
        c.own_ports()
        super().__init__(c)
        self.folders = {host: self.mount(host) for host in (CUT_OFF[1], "reader:3")}
        chained: Spec = dict(sizes=CHAINED, run_s=15, transport="forward")
        paced = self.load("paced", 4, peers=0, readers=0, **chained)
        self.user(paced, "pace", CHAIN_HOST)
        raced = self.load("raced", 4, readers=1, **chained)
        small = self.load("small", 60, readers=1, sizes=(0, 3000), run_s=15)
        scan = self.load("scan", 60, readers=0, sizes=(1000, 1000), series=dict(shape=[1000]))
        for load, host in zip((paced, raced, small, scan), [*self.folders] * 2, strict=True):
            self.user(load, "load", host, mount=str(self.folders[host]))
        c.wait(3)

    def mount(self, host: str) -> Path:
        folder = self.c.home.parent / f"mount-{host[-1]}"
        folder.mkdir()
        options = "--timeout", USER["timeout"], "--wait", 0.2, "--cache-mib", 16, "--host", host
        self.spawn(*self.c.at(host), BINARY, "mount", folder, *options)
        self.await_("the mount", folder.is_mount)
        self.c.mounts.append(folder)
        return folder

    def await_(self, what: str, test: Callable[[], object]) -> None:
        if not self.c.until(90, lambda _: test()):
            raise Setup(f"{what} did not come in 90 s")

    @contextmanager
    def span(self, op: str, run: str = "", detail: object = None) -> Iterator[None]:
        start = now()
        yield
        self.note(Use(op, run, "", start, now(), detail=detail))

    def count_the_chains_bytes(self) -> None:
        """The kernel counts all that leaves the writer's host, headers too."""
        (writer,) = self.running("pace")
        table = Path(f"/proc/{self.c.processes[writer].pid}/net/dev")

        def sent() -> int:
            rows = (line.split() for line in table.read_text().splitlines()[2:])
            return sum(int(row[9]) for row in rows if row[0] != "lo:")

        start, before = now(), sent()
        self.c.wait(6)
        self.note(Use("sent", "paced", writer, start, now(), detail=sent() - before))

    def fail_forwarders(self) -> None:
        for kind in "kill", "pause", "partition":
            with self.span("unnoticed", "paced", "D131"):
                outage(self.c, kind, self.c.others(1), 3)
            self.c.healthy()

    def replace_disks(self) -> None:
        c = self.c
        servers = c.fault("kill", c.partners()[:2])
        for server in servers:
            shutil.rmtree(disk := c.place(server) / c.random.choice(("data-1", "data-2")))
            disk.mkdir()
        c.event("rollback", servers)
        c.start()
        c.healthy(promise="D10")

    def put_away(self, *runs: str) -> None:
        for run in runs:
            self.insist("archive", run, "archive", run, self.archive, "--yes", "--system-disk")
            self.insist("evict", run, "evict", run, "--yes", "--system-disk")

    def key_file(self, server: str) -> Path:
        return self.c.home / "keys" / f"{server.replace(':', '-')}.key"

    def restart_with(self, server: str, key: bytes) -> None:
        self.c.signal("stop", [server])
        self.key_file(server).write_bytes(key)
        self.c.start([server])

    def revoke(self, server: str) -> bytes:
        """The server runs on with its revoked key, which is returned, and then gets a new one."""
        c, begin, old = self.c, now(), self.key_file(server).read_bytes()
        self.insist("revoke-server", "", "keys", "revoke", server)
        c.event("kill", [server], begin)
        with self.span("revoked", detail=server):
            c.wait(3)
            number = int(server.removeprefix("server:"))
            rebuilt = c.until(60, lambda _: all(number not in it for it in self.holders()))
            replaced = c.until(30, lambda s: server not in s["voters"])
            c.expect("D133", "revoked-is-replaced", rebuilt and replaced, (rebuilt, replaced))
        new = c.cli("keys", "issue", server, "--name", "renewed").stdout.decode().strip()
        self.restart_with(server, Path(new).read_bytes())
        c.healthy(promise="D133")
        return old

    def holders(self) -> list[set[int]]:
        return list(holders_by_id(self.c, "run/").values())

    def try_the_revoked_key(self, server: str, old: bytes) -> None:
        """Its disk has the renewed secret by now, so it can still vouch for its old copies."""
        new = self.key_file(server).read_bytes()
        self.c.signal("stop", [server])
        self.key_file(server).write_bytes(old)
        self.c.event("start", [server])
        self.c.cli("dev", "start", self.c.home, server, must=False)  # It never becomes ready.
        with self.span("revoked", detail=server):
            self.c.wait(4)
        self.restart_with(server, new)
        self.c.healthy(promise="D133")

    def recover_without(self, lost: list[str]) -> None:
        """Every log is gone, and three servers that share chunks are named as lost, but return."""
        c = self.c
        lose_every_log(c)
        c.between_logs()
        c.start(sorted(c.stopped - set(lost)))
        with self.span("log-is-lost"):
            begin, words = now(), ("recover", "--yes", "--json", "--host", OPERATOR)
            done = c.cli(*words, "--lost", ",".join(lost), must=False, timeout=180)
            c.event("recover", [OPERATOR], begin)
            doubtful = json.loads(done.stdout or "{}").get("doubtful_runs", [])
            named = {it["run"] for it in self.loads} <= {it.rstrip("/") for it in doubtful}
            c.expect("D127", "doubt-is-reported", named, (doubtful, done.stderr.decode()[-300:]))
            c.takes_a_write("D120", "new-run-takes-writes", 30)
            c.wait(6)
        c.start()

        def doubt() -> object:
            return json.loads(c.cli(*words, must=False).stdout or "{}").get("doubtful_runs")

        c.expect("D128", "doubt-ends-by-itself", c.until(60, lambda _: doubt() == []), doubt())
        self.reopen_the_withheld()
        c.retire("probe")

    def roll(self) -> None:
        """Rack by rack to the next version. The clients and the mounts stay as they are."""
        c = self.c
        c.binary = str(NEXT_BINARY)
        finish = partial(c.cli, "upgrade", "finish", "--yes", "--host", OPERATOR, must=False)
        with self.span("unnoticed", "paced", "D132"):
            for rack in range(RACKS):
                # Until one server has the next version, there is nothing to finish.
                if rack:
                    early = finish()
                    c.expect("D132", "finish-waits", early.returncode == 4, early.stderr.decode())
                c.signal("stop", c.servers[rack::RACKS])
                c.start()
                c.healthy(promise="D132")
            done = finish()
            c.expect("D132", "finishes", done.returncode == 0, done.stderr.decode())
            c.wait(3)

    def retire_beneath_a_mount(self) -> None:
        c, top = self.c, self.folders["reader:3"]
        c.put_by_command("doomed", {f"doomed/{n}": c.random.randbytes(900) for n in range(3)})
        calls: dict[str, Callable[[], object]] = {
            "read before": (top / "doomed/0").read_bytes,
            "never read": (top / "doomed/1").read_bytes,
            "never written": (top / "doomed/9").read_bytes,
            "listing": partial(os.listdir, top / "doomed"),
            "stat": (top / "doomed/0").stat,
        }
        calls["read before"]()
        if not c.retire("doomed"):
            raise Setup("the run was not retired")
        c.wait(1)
        for name, function in calls.items():
            start, answer = now(), "ok"
            try:
                function()
            except OSError as error:
                answer = errno.errorcode[error.errno or 0]
            self.note(Use("retired-path", "doomed", name, start, now(), answer))
        stays = "doomed" in os.listdir(top) and os.path.isdir(top / "doomed")
        c.expect("D136", "retired-run-stays-listed", stays, os.listdir(top))

    def end(self) -> None:
        self.c.wait(2)
        self.c.end(self.running("pace"))
        self.end_loads()
        self.finish()


def up(c: Cluster) -> None:
    c.up(servers=9, racks=RACKS, disks=3, repair_after=5, multicast=True)


def mixed(c: Cluster) -> None:
    """An earlier release's cluster, with chains, mounts, archives, revocation and `recover`."""
    c.binary = str(OLD_BINARY)
    up(c)
    sizes = {f"kept/{n}": c.random.choice((0, 900, 8000, 300_000)) for n in range(200)}
    c.put_by_command("old", {id: c.random.randbytes(size) for id, size in sizes.items()})
    full_stop(c, lambda: setattr(c, "binary", BINARY))
    f = Shift(c)
    f.count_the_chains_bytes()
    f.fail_forwarders()
    f.put_away("raced/r0", "small/r0")
    faults(c)
    f.replace_disks()
    (thief,) = c.leader()
    stolen = f.revoke(thief)
    f.put_away("paced/r1", "raced/r2")
    f.recover_without(c.partners())
    f.try_the_revoked_key(thief, stolen)
    f.retire_beneath_a_mount()
    f.end()


def mixed_versions(c: Cluster) -> None:
    """The same users stay on this release, while the servers go on to the next under load."""
    up(c)
    f = Shift(c)
    f.put_away("raced/r0", "small/r0")
    f.roll()
    f.count_the_chains_bytes()
    outage(c, "partition", c.leader() + c.others(1) + CUT_OFF, 6)
    c.healthy()
    (thief,) = c.others(1)
    stolen = f.revoke(thief)
    f.put_away("paced/r1")
    f.recover_without(c.partners())
    f.try_the_revoked_key(thief, stolen)
    f.retire_beneath_a_mount()
    f.end()


MIXED_SCENARIOS = {"mixed": mixed, "mixed-versions": mixed_versions}
