"""Runs stages side by side, each with a log of its own, and adds up their tests."""

import asyncio
import contextlib
import os
import re
import time
from collections.abc import Sequence
from dataclasses import dataclass
from enum import Enum, auto
from pathlib import Path

# The closing lines of nextest, cargo test, pytest and scripts/repro/all.
CLOSING_LINE = re.compile(r"^( *Summary \[.*|test result: .*|=+ .* in .* =+|\d+ passed, .*)$", re.M)
BACKGROUND_NICENESS = 15


class Load(Enum):
    USUAL = auto()
    # It keeps cores busy and minds no clock, so it gets the time that the others leave.
    BACKGROUND = auto()
    # It runs real clusters, whose timers a busy machine would upset. One such runs at a time.
    CLUSTERS = auto()


@dataclass(frozen=True)
class Stage:
    name: str
    command: str
    load: Load = Load.USUAL
    # Stages that must have passed.
    needs: tuple[str, ...] = ()
    # Stages that go first if they run at all, whatever comes of them.
    behind: tuple[str, ...] = ()
    # Why this machine cannot run it.
    obstacle: str = ""


@dataclass(frozen=True)
class Count:
    passed: int = 0
    failed: int = 0


def count(log: str, code: int) -> Count:
    """A stage with no tests counts as one. Only its exit code says whether it failed."""
    lines = "\n".join(CLOSING_LINE.findall(log))
    passed = sum(map(int, re.findall(r"(\d+) passed", lines)))
    failed = sum(map(int, re.findall(r"(\d+) (?:failed|timed out|error)", lines)))
    return Count(passed, max(failed, 1)) if code else Count(max(passed, 1))


def with_needs(stages: Sequence[Stage], names: Sequence[str]) -> list[Stage]:
    """The stages with these names, and all that they need. A stage needs only earlier ones."""
    wanted = set(names)
    for stage in reversed(stages):
        if stage.name in wanted:
            wanted.update(stage.needs)
    return [stage for stage in stages if stage.name in wanted]


class Runner:
    def __init__(self, logs: Path):
        self.logs = logs
        self.clusters = asyncio.Lock()
        self.tasks: dict[str, asyncio.Task[Count]] = {}
        self.began = time.monotonic()

    async def run_all(self, stages: Sequence[Stage]) -> Count:
        self.tasks = {stage.name: asyncio.create_task(self.run(stage)) for stage in stages}
        counts = {name: await task for name, task in self.tasks.items()}
        failed = [name for name, it in counts.items() if it.failed]
        for name in failed:
            if self.log(name).exists():
                print(f"\n======== {self.log(name)}\n{self.read_log(name)}")
        print(f"\nIt took {time.monotonic() - self.began:.0f} s. The logs are in {self.logs}.")
        if failed:
            print("Failed:", *failed)
        return Count(
            sum(it.passed for it in counts.values()), sum(it.failed for it in counts.values())
        )

    async def run(self, stage: Stage) -> Count:
        if stage.obstacle:
            is_required = bool(os.environ.get("CI"))
            say(stage, f"{'FAILED' if is_required else 'skipped'}: {stage.obstacle}")
            return Count(failed=int(is_required))
        for name in stage.needs:
            if (await self.tasks[name]).failed:
                say(stage, f"not run, since {name} failed")
                return Count(failed=1)
        for name in self.tasks.keys() & stage.behind:
            await self.tasks[name]
        async with self.clusters if stage.load is Load.CLUSTERS else contextlib.nullcontext():
            start = time.monotonic()
            code = await self.execute(stage)
        log = self.read_log(stage.name)
        result = count(log, code)
        say(
            stage,
            f"{'FAILED' if code else 'ok':6} {time.monotonic() - start:4.0f} s,"
            f" from {start - self.began:4.0f} s; passed {result.passed}, failed {result.failed}",
        )
        for line in re.findall(r"^ *(SKIPPED .*)", log, re.M):
            print(f"    {line}", flush=True)
        return result

    async def execute(self, stage: Stage) -> int:
        niceness = BACKGROUND_NICENESS if stage.load is Load.BACKGROUND else 0
        with self.log(stage.name).open("w") as log:
            process = await asyncio.create_subprocess_exec(
                *("nice", "-n", str(niceness), "bash", "-euo", "pipefail", "-c", stage.command),
                stdin=asyncio.subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        return await process.wait()

    def log(self, name: str) -> Path:
        return self.logs / f"{name}.log"

    def read_log(self, name: str) -> str:
        return self.log(name).read_text(errors="replace")


def say(stage: Stage, text: str) -> None:
    print(f"{stage.name:14} {text}", flush=True)
