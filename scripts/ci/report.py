"""Prints what came of the jobs, and keeps the logs of those that failed."""

import re
import shutil
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from job import Count, Job, Kind

SHOWN_OUTPUT_LINES = 80
SHOWN_LOG_LINES = 12
SHOWN_STALLS = 10
PROGRESS_EVERY_S = 60


@dataclass(frozen=True)
class Result:
    job: Job
    count: Count
    not_run: str = ""
    start: float = 0
    end: float = 0
    cpu_s: float = 0
    cores: Sequence[int] = ()
    # What stalled, how long after the job's start, and for how many seconds.
    stalls: Sequence[tuple[str, float, float]] = ()

    @property
    def seconds(self) -> float:
        return self.end - self.start

    @property
    def worst_stall(self) -> float:
        return max((seconds for _, _, seconds in self.stalls), default=0)


class Report:
    def __init__(self, logs: Path):
        self.logs = logs
        self.results: list[Result] = []
        self.began = self.last_progress = time.monotonic()
        self.table = (logs / "jobs.tsv").open("w", buffering=1)
        self.table.write("job\tfailed\tfrom\tseconds\tcore-seconds\tcores\tworst stall\n")

    def folder_for(self, job: Job) -> Path:
        folder = self.logs / job.name
        folder.mkdir(parents=True, exist_ok=True)
        return folder

    def output_of(self, job: Job) -> str:
        return (self.logs / job.name / "output").read_text(errors="replace")

    def add(self, it: Result) -> None:
        self.results.append(it)
        if it.not_run:
            return
        name, start = it.job.name, it.start - self.began
        figures = f"{start:.1f}", f"{it.seconds:.1f}", f"{it.cpu_s:.1f}"
        cores = ",".join(map(str, it.cores))
        row = name, it.count.failed, *figures, cores, f"{it.worst_stall:.2f}"
        print(*row, sep="\t", file=self.table)
        if it.count.failed or it.job.group in ("build", "lint"):
            verdict = "FAILED" if it.count.failed else "ok"
            say(f"{verdict:6} {name} took {it.seconds:.0f} s, from {start:.0f} s")
        for line in re.findall(r"\bSKIPPED .*", self.output_of(it.job)):
            say(line)
        if not it.count.failed and it.job.kind is not Kind.BUILD:
            shutil.rmtree(self.logs / name)
        if it.end > self.last_progress + PROGRESS_EVERY_S:
            self.last_progress = it.end
            say(f"{len(self.results)} jobs have ended in {it.end - self.began:.0f} s.")

    def close(self) -> Count:
        ran = [it for it in self.results if not it.not_run]
        failed = [it for it in ran if it.count.failed]
        for result in failed:
            self.explain(result, ran)
        say(f"\n{'':8} passed failed  seconds  core-seconds  ended at  worst stall")
        for group in sorted({it.job.group for it in ran}):
            own = [it for it in ran if it.job.group == group]
            count = sum((it.count for it in own), Count())
            stall = max((it.worst_stall for it in own if it.cores), default=0)
            say(
                f"{group:8} {count.passed:6} {count.failed:6} {sum(it.seconds for it in own):8.0f}"
                f" {sum(it.cpu_s for it in own):13.0f}"
                f" {max(it.end for it in own) - self.began:7.0f} s {stall:10.1f} s"
            )
        for why, jobs in Counter(it.not_run for it in self.results if it.not_run).items():
            say(f"{jobs} not run: {why}")
        for result in failed:
            say(f"Failed: {result.job.name}")
        say(f"It took {time.monotonic() - self.began:.0f} s. The logs are in {self.logs}.")
        return sum((it.count for it in self.results), Count())

    def explain(self, it: Result, others: Sequence[Result]) -> None:
        folder = self.logs / it.job.name
        say(f"\n======== {it.job.name}")
        say("\n".join(self.output_of(it.job).splitlines()[-SHOWN_OUTPUT_LINES:]))
        for log in sorted(folder.glob("*.log")):
            for line in log.read_text(errors="replace").splitlines()[-SHOWN_LOG_LINES:]:
                say(f"{log.name}: {line:.300}")
        if not it.cores:
            return
        lines = [f"It ran for {it.seconds:.1f} s on the cores {it.cores}, and used {it.cpu_s:.1f}."]
        worst = sorted(it.stalls, key=lambda stall: -stall[2])[:SHOWN_STALLS]
        lines.append(f"The machine stalled {len(it.stalls)} times meanwhile.")
        lines += [f"  At {at:.1f} s, {what} {seconds:.2f} s." for what, at, seconds in worst]
        beside = [
            other
            for other in others
            if other is not it
            and set(other.cores) & set(it.cores)
            and other.start < it.end
            and it.start < other.end
        ]
        busiest = sorted(beside, key=lambda other: -other.cpu_s)[:3]
        lines.append(f"{len(beside)} other jobs shared those cores.")
        lines += [f"  {other.job.name} used {other.cpu_s:.0f} s." for other in busiest]
        (folder / "machine").write_text("\n".join([*lines, ""]))
        say("\n".join(lines))


def say(text: str) -> None:
    print(text, flush=True)
