"""An upload of a file with no run, and a `retire --chunk` of one of its parts, which is named as docs/guide/files.md says."""

import json
import random
import signal
import subprocess
import time

from cluster import BINARY, OPERATOR, QUIET

PART = random.Random(0).randbytes(8 << 20)
OK, REFUSED, NOT_FOUND, RETIRED, KILLED = 0, 2, 3, 8, -signal.SIGKILL
TRANSIENT = (4, 5, 6)


class Race:
    def __init__(self, c, id):
        self.c, self.id, self.random = c, id, random.Random(f"{c.seed}-{id}")
        self.tail = id.encode() * 1000
        name = f"part {self.digest(PART)} {id}"
        self.part = f".chunkcast-part-{self.digest(name.encode())[:32]}"
        self.plan = self.random.choice(("pause retire",) * 4 + ("pause put", "pause put", "kill retire", "kill put", "neither"))

    def digest(self, data):
        """Python has no BLAKE3, but `put` tells it. The scenario retires the run `probe`."""
        return json.loads(self.c.cli("put", f"probe/{self.id}-{len(data)}", "-", "--json", "--timeout", 30, "--host", "writer:7", input=data).stdout)["digest"]

    def begin(self, *options):
        """Leaves the upload waiting for its last bytes."""
        self.upload = self.c.spawn(BINARY, "put", self.id, "-", *options, "--host", "writer:4", stdin=subprocess.PIPE, **QUIET)
        for _ in range(9):
            self.upload.stdin.write(PART)
        self.upload.stdin.flush()
        time.sleep(1)

    def retire_part(self):
        self.retirement = self.c.spawn(BINARY, "retire", self.part, "--chunk", "--yes", "--host", "reader:6", **QUIET)
        return self.retirement

    def end_upload(self):
        self.upload.stdin.write(self.tail)
        self.upload.stdin.close()
        return self.upload

    def run(self):
        first, second = (self.end_upload, self.retire_part) if self.plan.endswith("put") else (self.retire_part, self.end_upload)
        victim = first()
        time.sleep(self.random.uniform(0, 0.2))
        if self.plan != "neither":
            victim.send_signal(signal.SIGKILL if self.plan.startswith("kill") else signal.SIGSTOP)
        second().wait(90)
        victim.send_signal(signal.SIGCONT)
        victim.wait(90)

    def pause_at_its_pins(self):
        """Lets the upload end in small steps, and leaves it paused once the part has a pin."""
        self.end_upload().send_signal(signal.SIGSTOP)
        while self.upload.poll() is None and self.command("locate", f"{self.part}-pin").returncode != OK:
            self.upload.send_signal(signal.SIGCONT)
            time.sleep(0.01)
            self.upload.send_signal(signal.SIGSTOP)

    def is_absent(self):
        return self.command("locate", self.id).returncode == NOT_FOUND

    def give_up(self):
        """The cluster is full, and the file is absent. Its ID can be retired."""
        done = self.command("retire", self.id, "--chunk", "--yes")
        self.c.expect("D10", "upload-is-given-up-when-full", done.returncode == OK, f"{self.id}: {done.returncode} {done.stderr.decode()[-200:]}")
        return done.returncode == OK

    def judge_given_up(self):
        put, got = self.upload.returncode, self.command("get", self.id).returncode
        self.c.expect("D10", "given-up-part-is-freed", self.retirement.returncode == OK, f"{self.id}: retire {self.retirement.returncode}")
        self.c.expect("D12", "given-up-file-is-never-stored", put in (RETIRED, *TRANSIENT) and got == RETIRED, f"{self.id}: put {put}, get {got}")

    def command(self, *arguments, **options):
        return self.c.cli(*arguments, "--timeout", 30, "--host", OPERATOR, must=False, **options)

    def judge(self):
        """The cluster is healthy, and both commands have ended."""
        put, retire, got = self.upload.returncode, self.retirement.returncode, self.command("get", self.id)
        whole, self.absent = got.returncode == OK and got.stdout == PART * 9 + self.tail, got.returncode == NOT_FOUND
        saw = f"{self.id}, {self.plan}: put {put}, retire {retire}, get {got.returncode} {got.stderr.decode()[-200:]}"
        self.c.expect("D15", "known-exit", put in (OK, RETIRED, KILLED, *TRANSIENT) and retire in (OK, REFUSED, NOT_FOUND, KILLED, *TRANSIENT), saw)
        self.c.expect("D23", "whole-or-absent", whole or self.absent, saw)
        if put == OK:
            self.c.expect("B15", "stored-file-keeps-its-parts", whole, saw)
        if put == RETIRED:
            self.c.expect("D12", "upload-is-refused-for-cause", self.absent and retire not in (REFUSED, NOT_FOUND), saw)
        if retire == OK:
            self.c.expect("D12", "part-stays-retired", self.command("locate", self.part).returncode == RETIRED, saw)

    def clear(self):
        """An absent file's ID must be free. Once the file is retired, its part can be."""
        if self.absent:
            done = self.command("put", self.id, "-", input=b"other bytes")
            self.c.expect("D23", "id-stays-free", done.returncode == OK, f"{self.id}: {done.stderr.decode()[-200:]}")
        for id in (self.id, self.part):
            done = self.command("retire", id, "--chunk", "--yes")
            self.c.expect("D3", "parts-can-be-freed", done.returncode in (OK, NOT_FOUND), f"{id}: {done.returncode} {done.stderr.decode()[-200:]}")
