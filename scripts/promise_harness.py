"""Starts the clusters and the loads of scripts/promise-check, applies faults, and gathers the record."""

import functools, json, math, os, random, subprocess, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promise_judge import Call, Judge, Record

DEFAULT_BINARY = Path(__file__).resolve().parent.parent / "target/release/chunkcast"
BINARY = os.environ.get("CHUNKCAST") or DEFAULT_BINARY
COMMAND_LIMIT_S = 400

TWINS = {
    "writers": {"retry_share": 0.08, "conflict_share": 0.04, "resend_after_ms": 700},
    "readers": {"count": 2, "reads_per_s": 300, "absent_share": 0.2},
}


def merged(*workloads):
    whole = {}
    for workload in workloads:
        for key, value in workload.items():
            whole[key] = {**whole.get(key, {}), **value} if isinstance(value, dict) else value
    return whole


def write_workload(path, workload):
    def keys(table):
        return [f"{key} = {json.dumps(value)}" for key, value in table.items()]

    tables = {key: value for key, value in workload.items() if isinstance(value, dict)}
    lines = keys({key: workload[key] for key in workload.keys() - tables.keys() - {"fault"}})
    for name, table in tables.items():
        lines += [f"[{name}]", *keys(table)]
    for fault in workload.get("fault", []):
        lines += ["[[fault]]", *keys(fault)]
    path.write_text("\n".join(lines) + "\n")
    return path


def chunkcast(*words):
    line = [BINARY, *map(str, words)]
    return subprocess.run(line, capture_output=True, text=True, timeout=COMMAND_LIMIT_S)


class Trial:
    """One scenario's folder, its random choices, and its complaints beside the judge's."""

    def __init__(self, root, name, seed):
        self.root, self.folder, self.seed = root, root / name, seed
        self.random, self.complaints = random.Random(f"{name} {seed}"), []
        self.folder.mkdir()

    def schedule(self, *faults, first_at_s=2.0, gap_s=2.5):
        """Faults one after another, in a drawn order. Each is (kind, target, seconds, other keys)."""
        at_s, schedule = first_at_s, []
        for kind, target, for_s, *other in self.random.sample(faults, len(faults)):
            at_s = max(at_s, 6) if kind == "rollback" else at_s
            fault = {"at_s": round(at_s, 2), "for_s": for_s, "kind": kind, "target": target}
            schedule.append(merged(fault, *other))
            at_s += for_s + self.random.uniform(0.2, 1) * gap_s
        return {"fault": schedule, "duration_s": round(at_s + 3)}

    def expect(self, holds, complaint):
        if not holds:
            self.complaints.append(complaint)

    def bench(self, shape, share, *parts, fabric="relay"):
        """Offers `share` of the capacity, counting the usual retries and conflicts."""
        rate = round(share * capacity(self.root, json.dumps(shape), fabric) / 1.12)
        load = {"seed": self.seed, "drain_s": 15, "writers": {"chunks_per_s": rate}}
        workload = write_workload(self.folder / "workload.toml", merged(shape, TWINS, load, *parts))
        history = self.folder / "history"
        options = ["--fabric", fabric, "--json", "--keep", "--dir", self.folder, "--history", history]
        done = chunkcast("bench", workload, *options)
        (self.folder / "report.json").write_text(done.stdout)
        (self.folder / "bench.log").write_text(done.stderr)
        if done.returncode:
            self.complaints.append(f"bench itself exits {done.returncode}: {done.stderr[-600:]}")
        record = Record()
        record.add(history)
        return record


@functools.cache
def capacity(root, shape, fabric="relay"):
    """Chunks a second, flat out and with no fault: the better of a small and a large window."""

    def measure(in_flight):
        load = {"duration_s": 2.5, "warmup_s": 0.5, "writers": {"in_flight": in_flight}}
        workload = write_workload(root / f"capacity-{os.getpid()}.toml", merged(json.loads(shape), load))
        done = chunkcast("bench", workload, "--fabric", fabric, "--json", "--dir", root)
        return json.loads(done.stdout)["acked_per_s"]

    rate = max(measure(16), measure(256))
    print(f"       measured a capacity of {rate:.0f} chunks a second", flush=True)
    return rate


class DevCluster:
    """For faults that a workload file cannot express. It keeps the record of the faults itself."""

    def __init__(self, trial, repair_after_s, disk_gb=None, fabric="relay"):
        self.trial, self.dir, self.record = trial, trial.folder / "cluster", Record()
        self.record.repair_after = self.repair_after_s = repair_after_s
        self.histories, self.options = [], ["--fabric", fabric]
        if disk_gb:
            self.options += ["--disk-gb", disk_gb]
            self.record.set_room(12, disk_gb * 1e9)

    def __enter__(self):
        self.dev("up", "--servers", 12, "--repair-after", self.repair_after_s, *self.options)
        self.epoch = int(time.time())
        return self

    def __exit__(self, *_):
        chunkcast("dev", "down", self.dir)
        (self.trial.folder / "faults.json").write_text(json.dumps([*map(vars, self.record.faults)]))

    def run(self, *words):
        return chunkcast("--cluster", self.dir / "cluster.toml", *words)

    def spawn(self, *words):
        line = [BINARY, "--cluster", self.dir / "cluster.toml", *map(str, words)]
        return subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def must(self, *words):
        done = self.run(*words)
        assert done.returncode == 0, f"{words} exits {done.returncode}: {done.stderr}"
        return done.stdout

    def dev(self, verb, *words):
        return self.must("dev", verb, self.dir, *words)

    def now(self):
        return time.time() - self.epoch

    def servers(self, **wanted):
        listed = json.loads(self.dev("list", "--json"))
        return [server["name"] for server in listed if wanted.items() <= server.items()]

    def load(self, workload):
        """Starts a load, and returns when it is under way, with a function that waits for its end."""
        name = self.trial.folder / f"load-{len(self.histories)}"
        self.histories.append(name)
        start_at = int(time.time()) + 2
        file = write_workload(name.with_suffix(".toml"), workload)
        words = ["load", file, "--start-at", start_at, "--history", name]
        running = ThreadPoolExecutor(1).submit(self.must, *words)
        time.sleep(start_at - time.time())

        def wait():
            running.result()
            self.record.add(name, offset=start_at - self.epoch)

        return wait

    def fault(self, kind, names):
        voters, start = self.servers(voter=True), self.now()
        self.dev("fault", kind, ",".join(names))
        return self.record.add_fault(kind, names, start, self.now(), voters)

    def retire(self, run):
        start = self.now()
        self.must("retire", run, "--yes")
        nothing = [None] * 5
        id = run.rstrip("/") + "/"
        self.record.calls.append(Call("admin", id, "retire", start, self.now(), "retired", *nothing))

    def start(self, fault):
        fault.end = self.now()
        with ThreadPoolExecutor(len(fault.targets)) as pool:
            list(pool.map(lambda name: self.dev("start", name), fault.targets))

    def read_back(self):
        """`read-back` gives up after many failures, so it is not asked for what has no copy left."""
        judge, wanted = Judge(self.record), self.trial.folder / "wanted"
        lost = {id for id, story in judge.stories.items() if judge.destroyed_at(story) < math.inf}
        with open(wanted, "w") as output:
            for path in self.histories:
                for line in path.read_text().splitlines(keepends=True):
                    if not lost or json.loads(line).get("op", {}).get("id") not in lost:
                        output.write(line)
        self.record.healed, history = self.now(), self.trial.folder / "read-back"
        self.must("read-back", wanted, "--only-read", "--start-at", self.epoch, "--history", history)
        self.record.add(history)
        return self.record
