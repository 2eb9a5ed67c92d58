"""What scripts/test runs, and in which order. Arguments name the only stages to run."""

import asyncio
import os
import shutil
import sys
from pathlib import Path

from logs import mark_passed, start_afresh
from runner import Load, Runner, Stage, with_needs

CORES = len(os.sched_getaffinity(0))
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
LOGS = TARGET / "test-logs"

# The tests of these packages run on simulated time, and only compute.
SIMULATED = r"package(/^chunkcast-(check|consensus|placement|sim|transfer|voter|wire|workload)$/)"
# With the list of binaries it does not call Cargo, which another stage may have locked.
NEXTEST = (
    'cargo nextest run --binaries-metadata "$LOGS/binaries.json"'
    ' --cargo-metadata "$LOGS/cargo.json" --color never --success-output immediate'
    " --failure-output final"
)
DENY = "cargo deny --locked check --config .config/deny.toml"
# A compiler takes every core, and its output holds up the fsyncs of a cluster on the same disk.
COMPILING = ("release", "wheel", "c-build", "clippy", "product", "doc-tests")


def needs_program(name: str) -> str:
    return "" if shutil.which(name) else f"install {name}"


STAGES = [
    Stage(
        "build",
        """cargo metadata --locked --format-version 1 >"$LOGS/cargo.json"
        cargo nextest list --workspace --locked --list-type binaries-only --message-format json \
            >"$LOGS/binaries.json"
        """,
    ),
    Stage("release", "cargo build --release --locked --package chunkcast", Load.BACKGROUND),
    Stage("venv", "scripts/test-python --step venv"),
    Stage("format", "cargo fmt --all --check"),
    Stage(
        "script-lints",
        '"$VENV/python" scripts/ci/lint_scripts.py',
        needs=("venv",),
        obstacle=needs_program("shellcheck"),
    ),
    Stage(
        "links",
        '"$VENV/lychee" --offline --include-fragments --no-progress *.md docs journal scripts '
        "--extensions md",
        needs=("venv",),
    ),
    Stage(
        "dependencies",
        f"""{DENY} bans licenses sources
        if compgen -G "${{CARGO_HOME:-$HOME/.cargo}}/advisory-dbs/advisory-db*"; then
            {DENY} --disable-fetch advisories
        else
            echo 'SKIPPED advisories: get their database with `cargo deny fetch db`'
        fi""",
        obstacle=needs_program("cargo-deny"),
    ),
    # These share the lock of target/debug, so they go in the order in which others wait for them.
    Stage("wheel", "scripts/test-python --step wheel", needs=("venv",), behind=("build",)),
    Stage("c-build", "scripts/test-c --build", behind=("build", "wheel")),
    Stage(
        "clippy",
        "cargo clippy --workspace --all-targets --locked -- -D warnings",
        Load.BACKGROUND,
        behind=("build", "wheel", "c-build"),
    ),
    Stage("product", "scripts/ci/check-product", Load.BACKGROUND, behind=("clippy",)),
    Stage(
        "doc-tests", "cargo test --doc --workspace --locked", Load.BACKGROUND, behind=("product",)
    ),
    Stage("python-lints", "scripts/test-python --step lints", Load.BACKGROUND, needs=("wheel",)),
    Stage(
        "rust-simulated",
        f"{NEXTEST} -E '{SIMULATED}' -j {max(2, CORES // 2)}",
        Load.BACKGROUND,
        needs=("build",),
    ),
    Stage(
        "rust-real",
        f"{NEXTEST} -E 'not {SIMULATED}' -j {max(2, CORES * 3 // 4)}",
        Load.CLUSTERS,
        needs=("build",),
        behind=COMPILING,
    ),
    Stage(
        "python",
        'CHUNKCAST_BIN="$TARGET/debug/chunkcast" scripts/test-python --step tests',
        Load.CLUSTERS,
        needs=("build", "wheel"),
        behind=COMPILING,
    ),
    Stage(
        "c",
        "scripts/test-c --built",
        Load.CLUSTERS,
        needs=("c-build",),
        behind=COMPILING,
        obstacle=needs_program("cmake") or needs_program("pkg-config"),
    ),
    Stage(
        "repro",
        'PATH="$VENV:$PATH" '
        f'scripts/repro/all --ci --jobs {max(3, CORES * 3 // 8)} --logs "$LOGS/repro"',
        Load.CLUSTERS,
        needs=("release", "wheel"),
        behind=COMPILING,
        obstacle="needs root" if os.geteuid() else "",
    ),
    Stage(
        "outside-check",
        'CHUNKCAST_PYTHON="$VENV/python" scripts/outside-check/run --records "$LOGS/records" '
        # An open bug breaks this rule when a cut overtakes the news of a commit. See
        # journal/bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md.
        "--known-issue 'B10 holder-serves-committed' crashes one-old-voter",
        Load.CLUSTERS,
        needs=("release", "wheel"),
        # Its judge allows the cluster only seconds, under a load that fills several cores.
        behind=("rust-simulated", *COMPILING),
    ),
]


async def main(names: list[str]) -> int:
    known = [stage.name for stage in STAGES]
    if not set(names) <= set(known):
        print("The stages are:", *known, file=sys.stderr)
        return 2
    start_afresh(LOGS)
    os.environ.update(
        CHUNKCAST_BINARY=f"{TARGET}/release/chunkcast",
        LOGS=str(LOGS),
        TARGET=str(TARGET),
        VENV=f"{TARGET}/python/venv/bin",
    )
    print(f"Running on {CORES} cores. Each stage writes to a log in {LOGS}.", flush=True)
    runner = Runner(LOGS)
    total = await runner.run_all(with_needs(STAGES, names or known))
    if total.failed == 0:
        mark_passed(LOGS)
    print(f"{total.passed} passed, {total.failed} failed")
    return int(total.failed > 0)


if __name__ == "__main__":
    sys.exit(asyncio.run(main(sys.argv[1:])))
