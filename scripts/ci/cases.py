"""Finds the test cases in scripts/repro, and judges what each says.

A case passes if it exits 0. These lines in its header change that, or how it is run:

    # Expected to fail: REGEX                        it must say `BUG:`, in words that match REGEX
    # Expected to fail, depending on timing: REGEX   it may also say `ok:` or `setup:`
    # Not in CI: REASON                              only `scripts/test --all` runs it
    # Needs a disk.                                  its temporary folder is not in memory
    # Needs quiet cores.                             it asserts a deadline, a rate or a share

A case that needs an earlier release in CHUNKCAST_OLD_BINARY is not in CI either.
"""

import re
from dataclasses import dataclass
from pathlib import Path

from job import Count

FOLDER = Path("scripts/repro")
HARNESS = Path("scripts/harness").resolve()
OPEN_BUG = re.compile(
    r"^# Expected to fail(?P<timing>, depending on timing)?: (?P<words>.+)$", re.M
)


@dataclass(frozen=True)
class Case:
    path: Path
    text: str

    @property
    def is_slow(self) -> bool:
        return self.has_line("Not in CI:") or 'environ["CHUNKCAST_OLD_BINARY"]' in self.text

    @property
    def is_simulated(self) -> bool:
        return "\nfrom simulated import " in self.text

    def has_line(self, start: str) -> bool:
        return f"\n# {start}" in self.text

    def judge(self, code: int, output: str) -> Count:
        # The Python package can report on an open writer at the exit, after the case's last word.
        word = ["", *re.findall(r"^(?:ok|BUG|setup):.*", output, re.M)][-1]
        if not (bug := OPEN_BUG.search(self.text)):
            has_passed = code == 0
        elif word.startswith("BUG:"):
            has_passed = bool(re.search(bug["words"], word))
        else:
            has_passed = bool(bug["timing"] and word)
        return Count(passed=1) if has_passed else Count(failed=1)


def collect() -> list[Case]:
    paths = (it for it in sorted(FOLDER.glob("*/*")) if it.is_file() and not it.suffix)
    return [Case(it, it.read_text()) for it in paths]
