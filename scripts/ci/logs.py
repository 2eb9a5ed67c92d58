"""Keeps the logs and records of runs that did not pass, since a rare fault may not show again."""

import shutil
from pathlib import Path

MAX_KEPT_RUNS = 10


def mark_passed(logs: Path) -> None:
    (logs / "passed").touch()


def start_afresh(logs: Path) -> None:
    """Empties the folder. If its run failed or was cut short, moves it to the next number."""
    if (logs / "passed").exists():
        shutil.rmtree(logs)
    elif logs.exists():
        kept = logs.with_name(f"failed-{logs.name}")
        kept.mkdir(exist_ok=True)
        numbers = sorted(int(it.name) for it in kept.iterdir() if it.name.isdecimal())
        numbers.append(max(numbers, default=0) + 1)
        print("The last run did not pass. Its logs are in", logs.rename(kept / str(numbers[-1])))
        for number in numbers[:-MAX_KEPT_RUNS]:
            shutil.rmtree(kept / str(number), ignore_errors=True)
    logs.mkdir(parents=True)
