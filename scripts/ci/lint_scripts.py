"""Lints and type-checks the scripts, but for those in not-linted.txt, to which none is added."""

import subprocess
import sys
from pathlib import Path

TOOLS = Path(sys.executable).parent
EXEMPT = set(Path(__file__).with_name("not-linted.txt").read_text().split())
# Tests need no types.
HARNESS, CASES = Path("scripts/harness"), Path("scripts/repro")
CONFIG = "python/pyproject.toml"
# A script may import the exempt modules, which have no types.
MYPY = "--config-file", CONFIG, "--follow-imports=silent", "--ignore-missing-imports"
MYPY_ALLOWS = "--allow-untyped-calls", "--no-warn-return-any"


def written_in(language: str, suffix: str) -> list[Path]:
    def is_one(path: Path) -> bool:
        with path.open("rb") as file:
            first = file.readline()
        return path.suffix == suffix or (first.startswith(b"#!") and language.encode() in first)

    paths = [it for top in (".ci", "deploy", "lab", "scripts") for it in Path(top).rglob("*")]
    return sorted(it for it in paths if it.is_file() and str(it) not in EXEMPT and is_one(it))


def main() -> int:
    commands: list[list[str | Path]] = [["shellcheck", *written_in("sh", ".sh")]]
    scripts = written_in("python", ".py")
    # Folder by folder, since each script imports from its own, or from the harness.
    for folder in sorted({script.parent for script in scripts}):
        here = [script for script in scripts if script.parent == folder]
        ruff = (
            "--quiet",
            "--no-cache",
            "--config",
            CONFIG,
            f"--config=src=['{folder}', '{HARNESS}']",
        )
        commands += [
            [TOOLS / "ruff", "format", "--diff", *ruff, *here],
            [TOOLS / "ruff", "check", *ruff, *here],
        ]
    # One by one, since mypy takes every script with no suffix for the same module.
    commands += [
        [TOOLS / "mypy", *MYPY, *MYPY_ALLOWS, f"--cache-dir={TOOLS.parent}/mypy", script]
        for script in scripts
        if script.parent != HARNESS and not script.is_relative_to(CASES)
    ]
    return int(any([subprocess.run(command).returncode for command in commands]))


if __name__ == "__main__":
    sys.exit(main())
