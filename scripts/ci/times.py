"""The recorded times, which order the queue and size each job's share of the cores."""

from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

FILE = Path(__file__).with_name("times.tsv")
# Shorter jobs are not worth a line.
MIN_RECORDED_S = 2
# A job's use of the cores comes in bursts, so it books this many times its mean.
HEADROOM = 1.5
# This bounds the jobs that share a core, and their memory.
MIN_SHARE = 0.4


@dataclass(frozen=True)
class Time:
    seconds: float
    cpu_s: float

    @property
    def share(self) -> float:
        return max(MIN_SHARE, HEADROOM * self.cpu_s / self.seconds)


def read() -> dict[str, Time]:
    rows = (line.split("\t") for line in FILE.read_text().splitlines()[1:])
    return {name: Time(float(seconds), float(cpu_s)) for name, seconds, cpu_s in rows}


def record(measured: Iterable[tuple[str, Time]], keep_others: bool) -> None:
    """Writes the file anew. The parts of one file of tests are added up."""
    totals: dict[str, Time] = {}
    for name, time in measured:
        whole = name.partition("#")[0]
        before = totals.get(whole, Time(0, 0))
        totals[whole] = Time(before.seconds + time.seconds, before.cpu_s + time.cpu_s)
    lines = [
        f"{name}\t{it.seconds:.0f}\t{it.cpu_s:.1f}\n"
        for name, it in sorted(((read() if keep_others else {}) | totals).items())
        if it.seconds >= MIN_RECORDED_S
    ]
    FILE.write_text("".join(["job\tseconds\tcore-seconds\n", *lines]))
