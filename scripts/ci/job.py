"""A build, a lint or a test, as the runner sees it."""

import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from pathlib import Path

# The closing lines of a Rust test binary and of pytest.
CLOSING_LINE = re.compile(r"^(test result: .*|=+ .* in .* =+)$", re.M)


class Kind(Enum):
    # Other jobs wait for it, so it starts at once.
    BUILD = auto()
    # It minds no clock, so it gets the time that all others leave.
    COMPUTE = auto()
    # It has real timers, so it books cores, and has a network of its own.
    REAL = auto()


@dataclass(frozen=True)
class Count:
    passed: int = 0
    failed: int = 0

    def __add__(self, other: "Count") -> "Count":
        return Count(self.passed + other.passed, self.failed + other.failed)


def count_tests(code: int, log: str) -> Count:
    """Only the exit code says whether a job failed. A job with no closing line counts as one."""
    lines = "\n".join(CLOSING_LINE.findall(log))
    passed = sum(map(int, re.findall(r"(\d+) passed", lines)))
    failed = sum(map(int, re.findall(r"(\d+) (?:failed|error)", lines)))
    return Count(passed, max(failed, 1)) if code else Count(passed if lines else 1)


@dataclass(frozen=True, eq=False)
class Job:
    # The part before the first slash is its group. The parts of one file differ after a `#`.
    name: str
    kind: Kind
    command: Sequence[str | Path]
    # The jobs that must have passed.
    needs: Sequence[str] = ()
    programs: Sequence[str] = ()
    # The environment variables that the user must set.
    variables: Sequence[str] = ()
    needs_root: bool = False
    # Its temporary folder must be on a disk, and not in memory.
    needs_disk: bool = False
    # A real job that asserts a deadline, a rate or a share has so many cores to itself,
    # or more if its recorded use calls for that.
    quiet_cores: int = 0
    # Only `scripts/test --all` runs it.
    is_slow: bool = False
    folder: Path = Path()
    environment: Mapping[str, str] = field(default_factory=dict)
    judge: Callable[[int, str], Count] = count_tests
    # The jobs that can be listed only once this one has passed.
    reveals: Callable[[], Iterable["Job"]] = tuple

    @property
    def group(self) -> str:
        return self.name.partition("/")[0]


def shell(text: str) -> list[str]:
    return ["bash", "-euo", "pipefail", "-c", text]
