"""The recorded times, which order the queue and size each job's share of the cores.

python3 scripts/ci/times.py target/test-logs/jobs.tsv    # takes over the times of the last run
"""

import csv
import sys
from dataclasses import dataclass
from pathlib import Path

FILE = Path(__file__).with_name("times.tsv")
MIN_RECORDED_S = 2
MOSTLY_LONG = "rust/cli/", "rust/sim/", "rust/transfer/network/"
# A job's use of the cores comes in bursts, so it books this many times its mean.
HEADROOM = 2.5
# This bounds the jobs that share a core, and their memory.
MIN_SHARE = 0.8


@dataclass(frozen=True)
class Time:
    seconds: float
    cpu_s: float

    @property
    def share(self) -> float:
        return max(MIN_SHARE, HEADROOM * self.cpu_s / self.seconds)


def is_short_unless_recorded(name: str) -> bool:
    """Most Rust tests are too short to be worth a line. Any other job without one is new."""
    return name.startswith("rust/") and not name.startswith(MOSTLY_LONG)


def guess(name: str) -> Time:
    return Time(1, 0.5) if is_short_unless_recorded(name) else Time(40, 25)


def read() -> dict[str, Time]:
    rows = (line.split("\t") for line in FILE.read_text().splitlines()[1:])
    return {name: Time(float(seconds), float(cpu_s)) for name, seconds, cpu_s in rows}


def record(table: Path) -> None:
    """Takes over the times of the jobs that passed. The parts of one file of tests are added up."""
    totals: dict[str, Time] = {}
    with table.open() as rows:
        for row in csv.DictReader(rows, delimiter="\t"):
            whole = row["job"].partition("#")[0]
            if row["failed"] == "0" and not whole.startswith("build/"):
                before = totals.get(whole, Time(0, 0))
                seconds, cpu_s = float(row["seconds"]), float(row["core-seconds"])
                totals[whole] = Time(before.seconds + seconds, before.cpu_s + cpu_s)
    lines = [
        f"{name}\t{max(1, it.seconds):.0f}\t{it.cpu_s:.1f}\n"
        for name, it in sorted((read() | totals).items())
        if it.seconds >= (MIN_RECORDED_S if is_short_unless_recorded(name) else 0)
    ]
    FILE.write_text("".join(["job\tseconds\tcore-seconds\n", *lines]))


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        record(Path(argument))
