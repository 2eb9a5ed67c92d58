"""Runs the workload files of scripts/repro in the simulator. The last line and the exit code are `ok:` 0, `BUG:` 1 or `setup:` 2."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cluster
from cluster import BINARY, Bug  # noqa: F401

# A new fit must not change the conditions of a case.
COSTS = Path(__file__).parents[2] / "lab/sim/costs/zen5.toml"


def bench(name, *variants):
    """One report for each variant, which is a string of further arguments."""

    def report(variant):
        workload = next(Path(__file__).parents[1].glob(f"repro/*/{name}.toml"))
        command = [BINARY, "bench", workload, "--fabric", "sim", "--costs", COSTS, "--json", *variant.split()]
        done = subprocess.run(command, capture_output=True, text=True)
        if not done.stdout:
            raise RuntimeError(done.stderr.strip())
        return json.loads(done.stdout)

    with ThreadPoolExecutor(min(4, len(os.sched_getaffinity(0)))) as pool:
        return list(pool.map(report, variants))


def run(case):
    # A simulation gives the same answer however long it takes.
    cluster.run(lambda _: case(), time_limit_s=0)
