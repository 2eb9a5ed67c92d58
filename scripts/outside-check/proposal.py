"""The life of one proposal's data, by the command line, while the nodes fail.

A command is repeated for as long as it is told to try again. Its last answer must be the one that
the documents give, and goes into the record as an expectation.
"""

import json
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import OPERATOR, Cluster, Setup
from record import now

Done = subprocess.CompletedProcess[bytes]
NOT_FOUND, UNAVAILABLE, CONFLICT, RETIRED, DENIED, SEALED, OVER_QUOTA = 3, 4, 7, 8, 9, 10, 11
TRY_AGAIN = 4, 5, 6
FRAMES, FRAME_BYTES = 40, 1000


class Proposal:
    """Its runs lie within `name`. The run `neighbour` is someone else's."""

    def __init__(self, c: Cluster, name: str, archive: Path) -> None:
        self.c, self.name, self.archive = c, name, archive
        self.random = random.Random(f"{c.seed}-{name}")
        self.keys = {role: self.issue(role) for role in ("admin", "writer", "reader")}

    def issue(self, role: str) -> str:
        words = "keys", "issue", role, "--name", f"{self.name}-{role}", "--prefix", self.name
        return self.c.cli(*words).stdout.decode().strip()

    def ask(self, *words: object, role: str = "", data: bytes = b"", host: str = OPERATOR) -> Done:
        key, give_up = ("--key", self.keys[role]) if role else (), now() + 60
        while True:
            done: Done = self.c.cli("--host", host, *key, *words, input=data, must=False)
            if done.returncode not in TRY_AGAIN:
                return done
            if now() > give_up:
                raise Setup(f"{words} failed for a minute: {done.stderr.decode()[-300:]}")
            time.sleep(0.2)

    def check(
        self,
        rule: str,
        *words: object,
        code: int = 0,
        out: bytes | None = None,
        role: str = "",
        data: bytes = b"",
    ) -> bytes:
        done = self.ask(*words, role=role, data=data)
        holds = done.returncode == code and out in (None, done.stdout)
        saw = f"{role} {words}: {done.returncode}, {done.stdout[:100]!r} {done.stderr[-200:]!r}"
        self.expect(rule, holds, saw)
        return done.stdout

    def expect(self, rule: str, holds: bool, saw: object) -> None:
        promise, name = rule.split()
        self.c.expect(promise, name, holds, saw)

    def live(self) -> None:
        for step in self.race, self.overstep, self.fill_a_quota, self.put_away, self.share:
            step()
        self.ask("retire", self.name, "--yes")

    def race(self) -> None:
        """Two hosts give a series different descriptions at once, and then different ends."""
        run, rule = f"{self.name}/raced", "D32 one-description-and-end"
        for field, words in ("modules", ("create", run, "--modules")), ("end", ("end", run)):
            with ThreadPoolExecutor(2) as pool:
                rivals = {
                    n: pool.submit(self.ask, "series", *words, n, host=f"writer:{n - 1}")
                    for n in (1, 2)
                }
            codes = {n: it.result().returncode for n, it in rivals.items()}
            shown = json.loads(self.check(rule, "series", "show", run, "--json"))
            won = codes.get(shown[field]) == 0 and sorted(codes.values()) == [0, CONFLICT]
            self.expect(rule, won, (run, codes, shown))

    def overstep(self) -> None:
        run, rule = f"{self.name}/own", "D43 order-is-denied"
        self.check("D28 key-keeps-its-rights", "put", f"{run}/0", "-", role="writer", data=b"0")
        self.check(rule, "put", f"{run}/1", "-", role="reader", code=DENIED)
        self.check(rule, "put", f"{run}-kept/0", "-")
        self.check(rule, "archive", f"{run}-kept", self.archive)
        orders = [
            ("archive", run, self.archive),
            ("evict", f"{run}-kept", "--yes"),
            ("seal", "neighbour"),
            ("retire", "neighbour", "--yes"),
            ("quota", "set", self.name, "--bytes", 1),
            ("keys", "revoke", f"{self.name}-reader"),
            ("drain", "server:0"),
        ]
        for order in orders:
            self.check(rule, *order, role=self.random.choice(("admin", "writer")), code=DENIED)
        self.check(rule, "seal", run, role="writer", code=DENIED)
        self.check("D43 denied-order-is-void", "put", f"neighbour/{self.name}", "-")
        self.check("D43 denied-order-is-void", "put", f"{run}/2", "-", data=b"22")
        own = self.check("D28 wide-listing-is-narrowed", "ls", f"{self.name}/")
        self.check("D28 wide-listing-is-narrowed", "ls", "", role="reader", out=own)
        status = self.ask("status", "--json", role="reader").stdout
        self.expect("D28 status-names-no-run", b"neighbour" not in status, status[:300].decode())

        rule = "D43 own-runs-are-its-own"
        self.check(rule, "seal", run, role="admin")
        self.check(rule, "put", f"{run}/3", "-", role="writer", code=SEALED)
        self.check(rule, "retire", run, "--yes", role="admin")
        self.check(rule, "get", f"{run}/0", role="reader", code=RETIRED)

    def fill_a_quota(self) -> None:
        top, rule, data = f"{self.name}/bounded", "D44 room-comes-back", bytes(1000)

        def put(id: str, code: int = 0, data: bytes = data) -> None:
            self.check(rule, "put", f"{top}/{id}", "-", code=code, role="writer", data=data)

        self.check(rule, "quota", "set", top, "--bytes", len(data))
        for run, free in ("a", "retire"), ("b", "evict"), ("c", ""):
            put(f"{run}/0")
            put(f"{run}/0")
            quotas = json.loads(self.check("D44 use-is-true", "quota", "list", f"{top}/", "--json"))
            self.expect("D44 use-is-true", [it["used_bytes"] for it in quotas] == [1000], quotas)
            put(f"{run}-more/0", OVER_QUOTA, b"x")
            if free == "evict":
                self.check(rule, "archive", f"{top}/{run}", self.archive)
            if free:
                done = self.ask(free, f"{top}/{run}", "--yes")
                self.expect(rule, done.returncode == 0, (top, free, done.stderr.decode()))
        self.check(rule, "quota", "remove", top)
        put("d/0")

    def put_away(self) -> None:
        """A series with a gap is archived, mended, evicted, moved and retired."""
        run, second = f"{self.name}/series", self.archive.with_name(f"second-{self.name}")
        frames, rule = self.random.randbytes(FRAMES * FRAME_BYTES), "D45 evicted-is-as-before"
        description = "--shape", FRAME_BYTES, "--dtype", "uint8", "--block-frames", 16
        self.check(rule, "series", "create", run, *description)
        self.check(rule, "series", "put", run, 0, "-", data=frames)
        self.check(rule, "series", "end", run, FRAMES + 1)
        self.check(rule, "archive", run, self.archive)

        files = (it for it in (self.archive / run).rglob("*") if it.is_file())
        largest = max(files, key=lambda it: it.stat().st_size)
        largest.write_bytes(largest.read_bytes()[::-1])
        code = self.c.cli("archived", "verify", run, self.archive, must=False).returncode
        self.expect("D45 verify-finds-damage", code == UNAVAILABLE, (run, code))
        self.check("D45 archive-again-mends", "archive", run, self.archive)
        self.check("D45 archive-again-mends", "archived", "verify", run, self.archive)

        self.check(rule, "evict", run, "--yes")
        self.check(rule, "series", "get", run, f"0-{FRAMES - 1}", out=frames, role="reader")
        self.check(rule, "series", "get", run, FRAMES, code=NOT_FOUND)
        self.check(rule, "series", "missing", run, code=NOT_FOUND)
        self.check(rule, "series", "put", run, 0, "-", data=frames)
        self.check(rule, "series", "put", run, 7, "-", data=frames[:FRAME_BYTES], code=CONFLICT)
        self.check(rule, "series", "put", run, FRAMES, "-", data=bytes(FRAME_BYTES), code=SEALED)

        second.mkdir()
        self.check("D45 archive-moves", "archive", run, second)
        (self.archive / run).rename(second.with_name(f"first-{self.name}"))
        self.check("D45 archive-moves", "series", "get", run, f"0-{FRAMES - 1}", out=frames)
        self.check("D45 retiring-leaves-the-archive", "retire", run, "--yes")
        self.check("D45 retiring-leaves-the-archive", "series", "get", run, 0, code=RETIRED)
        self.check("D45 retiring-leaves-the-archive", "archived", "verify", run, second)

    def share(self) -> None:
        """Groups work through an evicted run with a reader's key."""
        run, rule = f"{self.name}/shared", "D46 group-keeps-its-place"
        ids = {f"{run}/{n}" for n in range(3)}
        for id in ids:
            self.check(rule, "put", id, "-")
        self.check(rule, "archive", run, self.archive)
        self.check(rule, "evict", run, "--yes")

        def work(owed: set[str], *more: str) -> None:
            dealt, give_up = set[str](), now() + 60
            words = "--host", OPERATOR, "--key", self.keys["reader"], "follow", run, "--group"
            while now() < give_up:
                done = self.c.cli(*words, *more, must=False)
                dealt.update(done.stdout.decode().split())
                if done.returncode not in TRY_AGAIN:
                    break
            saw = run, more, done.returncode, sorted(dealt), done.stderr.decode()
            self.expect(rule, done.returncode == 0 and dealt == owed, saw)

        work(ids, "all")
        work(set(), "all")
        work(set(), "late", "--new")
        self.ask("groups", run, "--forget", "all", role="reader")
        work(ids, "all")
