"""Runs every job from one queue, longest first, and each only once."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import replace
from pathlib import Path

from job import Count, Job, Kind
from lanes import LANE_CORES, Booking, Lanes
from report import Report, Result
from times import Time

SANDBOX = Path(__file__).with_name("sandbox.py")
NICENESS = {Kind.REAL: 0, Kind.BUILD: 8, Kind.COMPUTE: 19}
# These limits only end a hang. On two cores, the longest simulations take over half an hour.
LIMIT_S = {Kind.REAL: 1800, Kind.BUILD: 7200, Kind.COMPUTE: 7200}
MAX_RUNNING = 1000
MAX_QUIET_LANES = 2
MEMORY = Path("/dev/shm")
MIN_MEMORY_FREE = 8 << 30


def scratch_in_memory() -> Path:
    """A container's /dev/shm is often tiny, or lets no program run."""
    it = os.statvfs(MEMORY)
    is_fit = it.f_bavail * it.f_frsize >= MIN_MEMORY_FREE and not it.f_flag & os.ST_NOEXEC
    return MEMORY if is_fit else Path(tempfile.gettempdir())


def obstacle(job: Job) -> str:
    if job.needs_root and os.geteuid():
        return "it needs root"
    missing = [f"install {it}" for it in job.programs if not shutil.which(it)]
    return ", ".join(missing + [f"set {it}" for it in job.variables if it not in os.environ])


class Runner:
    def __init__(self, report: Report, time_of: Callable[[Job], Time]):
        cores = sorted(os.sched_getaffinity(0))
        self.report, self.time_of = report, time_of
        self.lanes, self.cores = Lanes(cores), len(cores)
        self.memory = scratch_in_memory()
        self.waiting: list[Job] = []
        self.running: dict[Future[Result], tuple[Job, Booking]] = {}
        self.has_passed: dict[str, bool] = {}

    def run(self, jobs: Iterable[Job]) -> None:
        self.enqueue(jobs)
        pool = ThreadPoolExecutor(MAX_RUNNING)
        while self.waiting or self.running:
            admitted = self.admit(self.ready())
            for job, booking in admitted:
                self.waiting.remove(job)
                self.running[pool.submit(self.execute, job, booking.cores)] = job, booking
            if self.waiting and not self.running:
                raise LookupError(f"{self.waiting[0].name} needs a job that is not in the suite")
            for future in wait(self.running, return_when=FIRST_COMPLETED).done:
                job, booking = self.running.pop(future)
                booking.release()
                self.finish(future.result())

    def enqueue(self, jobs: Iterable[Job]) -> None:
        def urgency(job: Job) -> float:
            time = self.time_of(job)
            return time.cpu_s if job.kind is Kind.COMPUTE else time.seconds

        self.waiting = sorted([*self.waiting, *jobs], key=urgency, reverse=True)

    def ready(self) -> list[Job]:
        """Drops the jobs whose needs have failed, and returns those whose needs have passed."""
        while doomed := [
            (job, name)
            for job in self.waiting
            for name in job.needs
            if self.has_passed.get(name) is False
        ]:
            for job, name in dict(doomed).items():
                self.waiting.remove(job)
                self.finish(Result(job, Count(failed=1), not_run=f"{name} failed"))
        return [job for job in self.waiting if all(map(self.has_passed.get, job.needs))]

    def admit(self, ready: list[Job]) -> list[tuple[Job, Booking]]:
        builds, computing, real = ([it for it in ready if it.kind is kind] for kind in Kind)
        room = self.cores - sum(it.kind is Kind.COMPUTE for it, _ in self.running.values())
        # What only computes runs on every core, so no lane is quiet until all of that has ended.
        if builds or computing or any(it.kind is not Kind.REAL for it, _ in self.running.values()):
            real = [it for it in real if not it.quiet_cores]
        shares = [(it, self.share_of(it)) for it in real]
        unpinned = [(job, Booking({})) for job in builds + computing[:room]]
        return [*unpinned, *self.lanes.admit(shares)]

    def share_of(self, job: Job) -> float:
        # Some loads fill whatever they get, so their recorded use would grow with every run.
        most = (MAX_QUIET_LANES if job.quiet_cores else 1) * LANE_CORES
        return max(job.quiet_cores, min(most, self.time_of(job).share))

    def finish(self, result: Result) -> None:
        self.has_passed[result.job.name] = not result.count.failed
        self.report.add(result)
        if not result.count.failed:
            self.enqueue(result.job.reveals())

    def execute(self, job: Job, cores: list[int]) -> Result:
        if why := obstacle(job):
            return Result(job, Count(failed=int(bool(os.environ.get("CI")))), not_run=why)
        is_real = job.kind is Kind.REAL
        scratch = self.memory if is_real and not job.needs_disk else Path(tempfile.gettempdir())
        order = {
            "command": list(map(str, job.command)),
            "cores": cores,
            "niceness": NICENESS[job.kind],
            "is_offline": is_real,
            "scratch": str(scratch),
            "watches_disk": is_real and scratch != MEMORY,
            "limit_s": LIMIT_S[job.kind],
        }
        folder, start = self.report.folder_for(job), time.monotonic()
        with (folder / "output").open("w") as log:
            done = subprocess.run(
                [sys.executable, "-I", "-S", SANDBOX, json.dumps(order)],
                cwd=job.folder,
                env={**os.environ, **job.environment, "CHUNKCAST_KEPT_LOGS": str(folder)},
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=log,
            )
        result = Result(job, Count(failed=1), start=start, end=time.monotonic(), cores=cores)
        if done.returncode:
            return result
        measured = json.loads(done.stdout)
        count = job.judge(measured["code"], self.report.output_of(job))
        return replace(result, count=count, cpu_s=measured["cpu_s"], stalls=measured["stalls"])
