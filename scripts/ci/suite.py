"""Lists every build, lint and test. scripts/test runs this, and says how to choose among them."""

import argparse
import json
import math
import os
import re
import signal
import subprocess
import sys
from collections.abc import Iterable, Iterator
from dataclasses import replace
from pathlib import Path

import cases
import times
from job import Job, Kind, shell
from lanes import LANE_CORES
from logs import mark_passed, start_afresh
from report import Report
from runner import Runner
from times import Time

TARGET = Path(os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
LOGS = TARGET / "test-logs"
VENV = TARGET / "python/venv/bin"
ARTIFACTS = TARGET / "test-artifacts.json"
DEBUG = str(TARGET / "debug/chunkcast")
RELEASE = str(TARGET / "release/chunkcast")
NEXT = str(TARGET / "next-version/release/chunkcast")
# The release that the slow tests upgrade from.
OLD_COMMIT = "4a446ef2"
OLD = TARGET / f"release-{OLD_COMMIT}"
# The release that works beside this one.
PREVIOUS_COMMIT = "b3e04c9d"
PREVIOUS = TARGET / f"release-{PREVIOUS_COMMIT}"
RECORDED = times.read()

# The tests of these packages run on simulated time, and only compute.
SIMULATED = {"check", "consensus", "placement", "sim", "transfer", "voter", "wire", "workload"}
# The Rust and Python tests that are about disks. A store writes to tmpfs in another way.
ON_DISK = re.compile(
    r"^rust/(disk|store|sys)/|^rust/cli/end_to_end/(faults|old_disks|real_machines|space|upgrade)::"
)
# The Rust and Python tests that assert a deadline, a rate or a share on real processes.
TIMED = re.compile(r"^rust/cli/(call_timeouts/|end_to_end/benchmarks::)")
# A longer file of Python tests is run in parts, each with a cluster of its own.
PYTHON_PART_S = 45
# The tests that use fsspec, Zarr, h5py or cbor2 also run on the releases in .ci/python-BOUND.txt.
BOUNDS = {"oldest": "python3.11", "newest": "python3.14"}
OF_LIBRARIES = re.compile(
    r"test_(analysis|array|block_endings|bounds|export|fsspec|guide|hdf5|nxmx|staging|whole_arrays)"
)
QUICK_SCENARIOS = "crashes", "one-old-voter"
# The outside check's judge excuses `busy` on fewer cores.
SCENARIO_CORES = 8

# What tests need, with the wheel for those in Python.
COMMAND = "build/tools", "build/rust"
PACKAGE = *COMMAND, "build/wheel"


def on_releases(job: Job) -> Job:
    """Makes a job slow, and gives it the binary that users get, and an earlier one."""
    binaries = {
        "CHUNKCAST_BINARY": RELEASE,
        "CHUNKCAST_OLD_BINARY": str(OLD / "target/release/chunkcast"),
    }
    needs = *job.needs, "build/release", "build/old-release"
    return replace(job, needs=needs, environment={**job.environment, **binaries}, is_slow=True)


def builds() -> Iterator[Job]:
    def build(name: str, command: str, *needs: str) -> Job:
        return Job(f"build/{name}", Kind.BUILD, shell(command), needs)

    yield build("tools", "scripts/ci/install-tools")
    yield build("venv", "scripts/test-python --step venv")
    yield build(
        "rust",
        "cargo build --locked --workspace --lib --bins --tests"
        f" --message-format json-render-diagnostics >'{ARTIFACTS}'",
    )
    # The compilers' output would hold up the fsyncs of a test on the same disk.
    yield build("sync", f"sync --file-system '{TARGET}'", "build/rust")
    # It would only wait for the lock on target/debug.
    yield build("wheel", "scripts/test-python --step wheel", "build/venv", "build/rust")
    for bound, python in BOUNDS.items():
        step = "scripts/test-python --step"
        yield build(f"{bound}-venv", f"{step} bound {bound} {python}", "build/tools")
        needs = f"build/{bound}-venv", "build/wheel"
        yield build(f"{bound}-wheel", f"{step} bound_wheel {bound}", *needs)
    yield replace(build("release", "cargo build --release --locked -p chunkcast"), is_slow=True)
    for name, commit, folder in ("old", OLD_COMMIT, OLD), ("previous", PREVIOUS_COMMIT, PREVIOUS):
        command = f"""mkdir -p '{folder}' && git archive {commit} | tar x -C '{folder}'
            cd '{folder}' && cargo build --release --locked -p chunkcast --target-dir target"""
        yield replace(build(f"{name}-release", command), is_slow=True)
    yield replace(build("next-version", "scripts/build-next-version"), is_slow=True)


def lints() -> Iterator[Job]:
    def lint(name: str, command: str, *needs: str, programs: tuple[str, ...] = ()) -> Job:
        return Job(f"lint/{name}", Kind.COMPUTE, shell(command), needs, programs)

    deny = "cargo deny --locked check --config .config/deny.toml"
    yield lint("format", "cargo fmt --all --check")
    yield lint(
        "clippy", "cargo clippy --profile lint --workspace --all-targets --locked -- -D warnings"
    )
    yield lint("product", "scripts/ci/check-product", "lint/clippy")
    yield lint("doc-tests", "cargo test --doc --workspace --locked", "build/wheel")
    yield lint("python", "scripts/test-python --step lints", "build/wheel")
    yield lint(
        "scripts",
        f"'{VENV}/python' scripts/ci/lint_scripts.py",
        "build/venv",
        "build/tools",
        programs=("shellcheck",),
    )
    yield lint(
        "links",
        "lychee --offline --include-fragments --no-progress *.md docs journal scripts"
        " --extensions md",
        "build/venv",
    )
    yield lint("reference", f"scripts/write-reference --check '{DEBUG}'", "build/rust")
    yield lint(
        "dependencies",
        f"""{deny} bans licenses sources
        if compgen -G "${{CARGO_HOME:-$HOME/.cargo}}/advisory-dbs/advisory-db*"; then
            {deny} --disable-fetch advisories
        else
            echo 'SKIPPED advisories: get their database with `cargo deny fetch db`'
        fi""",
        "build/tools",
        programs=("cargo-deny",),
    )


def rust_tests() -> Iterator[Job]:
    """Each test gets a process of its own."""

    def listed(binary: str, *options: str) -> list[str]:
        listing = subprocess.check_output([binary, "--list", "--format=terse", *options], text=True)
        return re.findall(r"^(.+): test$", listing, re.M)

    for artifact in map(json.loads, ARTIFACTS.read_text().splitlines()):
        if not (binary := artifact.get("executable")) or not artifact["profile"]["test"]:
            continue
        folder, target = Path(artifact["manifest_path"]).parent, artifact["target"]
        prefix = f"rust/{folder.name}/{target['name'] if 'test' in target['kind'] else 'unit'}"
        ignored = listed(binary, "--ignored")
        for test in listed(binary):
            yield Job(
                f"{prefix}/{test}",
                Kind.COMPUTE if folder.name in SIMULATED else Kind.REAL,
                [binary, "--exact", test, "--include-ignored", "--nocapture"],
                COMMAND,
                is_slow=test in ignored,
                folder=folder,
                environment={"CARGO_MANIFEST_DIR": str(folder)},
            )


def python_parts(name: str) -> int:
    return math.ceil(RECORDED[name].seconds / PYTHON_PART_S) if name in RECORDED else 1


def python_tests() -> Iterator[Job]:
    def jobs(name: str, pytest: str, files: list[Path]) -> Iterator[Job]:
        parts = python_parts(name)
        for part in range(1, parts + 1):
            yield Job(
                f"{name}#{part}" if parts > 1 else name,
                Kind.REAL,
                [pytest, "-pno:cacheprovider", "-rfEs", f"--part={part}/{parts}", *files],
                PACKAGE,
                folder=Path("python"),
            )

    files = sorted(Path("python/tests").resolve().glob("test_*.py"))
    for file in files:
        yield from jobs(f"python/{file.stem}", "pytest", [file])
    of_libraries = [it for it in files if OF_LIBRARIES.match(it.name)]
    for bound, python in BOUNDS.items():
        pytest = str(TARGET / f"python/{bound}/bin/pytest")
        for job in jobs(f"python/{bound}", pytest, of_libraries):
            yield replace(job, needs=(*COMMAND, f"build/{bound}-wheel"), programs=(python,))


def repro_cases() -> Iterator[Job]:
    for case in cases.collect():
        job = Job(
            f"repro/{case.path.relative_to(cases.FOLDER)}",
            Kind.COMPUTE if case.is_simulated else Kind.REAL,
            [case.path],
            PACKAGE,
            needs_root=True,
            needs_disk=case.has_line("Needs a disk."),
            # Most of the slow cases measure a rate or a time.
            quiet_cores=LANE_CORES if case.is_slow or case.has_line("Needs quiet cores.") else 0,
            environment={"PYTHONPATH": str(cases.HARNESS)},
            judge=case.judge,
        )
        for variable, binary, build in (
            ("CHUNKCAST_NEXT_BINARY", NEXT, "next-version"),
            (
                "CHUNKCAST_PREVIOUS_BINARY",
                f"{PREVIOUS}/target/release/chunkcast",
                "previous-release",
            ),
        ):
            if variable in case.text:
                variables = {**job.environment, variable: binary}
                job = replace(job, needs=(*job.needs, f"build/{build}"), environment=variables)
        yield on_releases(job) if case.is_slow else job


def outside_check() -> Iterator[Job]:
    def check(name: str, *arguments: str) -> Job:
        command = f"""scripts/outside-check/run --records "$CHUNKCAST_KEPT_LOGS" \
            --scratch "$TMPDIR" {" ".join(arguments)}"""
        return Job(
            f"outside/{name}", Kind.REAL, shell(command), PACKAGE, quiet_cores=SCENARIO_CORES
        )

    # An open bug breaks this rule when a cut overtakes the news of a commit. See
    # journal/bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md.
    known = "--known-issue 'B10 holder-serves-committed'"
    listing = subprocess.check_output([sys.executable, "scripts/outside-check/run", "--list"])
    for name in listing.decode().split():
        job = check(name, known, name)
        if name == "mixed-versions":
            binary = {"CHUNKCAST_NEXT_BINARY": NEXT}
            job = replace(job, needs=(*job.needs, "build/next-version"), environment=binary)
        yield job if name in QUICK_SCENARIOS else on_releases(job)
    yield on_releases(check("spoil", "--spoil"))


def other_tests() -> Iterator[Job]:
    def slow(name: str, command: str, *needs: str, kind: Kind = Kind.REAL) -> Job:
        job = Job(
            f"slow/{name}", kind, shell(command), needs, quiet_cores=SCENARIO_CORES, is_slow=True
        )
        return replace(job, environment={"CHUNKCAST": RELEASE, "CHUNKCAST_BIN": RELEASE})

    c_tools = "cmake", "pkg-config"
    yield Job("c/library", Kind.REAL, ["scripts/test-c", "--built"], COMMAND, c_tools)
    yield slow("fuzz", "scripts/fuzz", "build/release", kind=Kind.COMPUTE)
    yield slow("rolling-restart", "scripts/rolling-restart", "build/release")
    for name, option in ("upgrade", ""), ("upgrade-by-multicast", "--relay"):
        command = f"scripts/upgrade '{RELEASE}' '{NEXT}' {option}"
        yield slow(name, command, "build/release", "build/next-version")
    where = '--binary "$CHUNKCAST" --dir "$TMPDIR"'
    yield slow("archive-soak", f"scripts/archive-soak {where}", "build/release", "build/wheel")
    soak = (
        f"scripts/soak --minutes 20 {where} --upgrade-to '{TARGET}/next-version/release/chunkcast'"
    )
    yield replace(slow("soak", soak, "build/release", "build/next-version"), needs_root=True)
    # It installs from the registries, so it cannot have a network of its own.
    yield slow("installs", "scripts/check-release --git", "build/tools", kind=Kind.BUILD)
    install = 'scripts/s3-tests "$S3_TESTS" --install'
    for job in (
        slow("s3-tests-venv", install, kind=Kind.BUILD),
        slow("s3-tests", 'scripts/s3-tests "$S3_TESTS"', "build/release", "slow/s3-tests-venv"),
    ):
        yield replace(job, variables=("S3_TESTS",))


def time_of(job: Job) -> Time:
    whole = job.name.partition("#")[0]
    if time := RECORDED.get(whole):
        parts = python_parts(whole) if job.group == "python" else 1
        return Time(time.seconds / parts, time.cpu_s / parts)
    return times.guess(whole)


def choose(options: argparse.Namespace) -> list[Job]:
    """Returns the jobs that were asked for, and all that they need."""
    patterns = options.only or [""]

    def placed(job: Job) -> Job:
        if TIMED.search(job.name):
            job = replace(job, quiet_cores=LANE_CORES)
        if job.needs_disk or ON_DISK.search(job.name):
            return replace(job, needs_disk=True, needs=(*job.needs, "build/sync"))
        return job

    def wanted(jobs: Iterable[Job]) -> list[Job]:
        return [
            placed(job)
            for job in jobs
            if (options.all or not job.is_slow) and any(re.search(it, job.name) for it in patterns)
        ]

    sources = builds, lints, python_tests, repro_cases, outside_check, other_tests
    listed = {job.name: job for source in sources for job in source()}
    chosen = {job.name: job for job in wanted(listed.values())}
    # The Rust tests have no names until they are built.
    if any(
        it == "" or "rust" in it or not any(re.search(it, n) for n in listed) for it in patterns
    ):
        lister = Job("build/list", Kind.BUILD, ["true"], COMMAND)
        chosen["build/sync"] = listed["build/sync"]
        chosen[lister.name] = replace(lister, reveals=lambda: wanted(rust_tests()))
    while missing := {name for job in chosen.values() for name in job.needs} - chosen.keys():
        chosen |= {name: listed[name] for name in missing}
    return [
        replace(job, command=["true"]) if options.built and job.kind is Kind.BUILD else job
        for job in chosen.values()
    ]


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/test")
    parser.add_argument("--all", action="store_true", help="add the slow tests")
    parser.add_argument("--only", nargs="+", metavar="REGEX", help="the jobs whose names match")
    parser.add_argument("--built", action="store_true", help="build and install nothing")
    options = parser.parse_args()
    # The runner dies at once, and each sandbox then ends its own job.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    start_afresh(LOGS)
    os.environ.update(
        CHUNKCAST_BIN=DEBUG,
        CHUNKCAST_BINARY=DEBUG,
        CHUNKCAST_PYTHON=str(VENV / "python"),
        PATH=f"{VENV}:{os.environ['PATH']}",
    )
    print(f"Running on {len(os.sched_getaffinity(0))} cores.", flush=True)
    report = Report(LOGS)
    Runner(report, time_of).run(choose(options))
    total = report.close()
    if options.only and {it.job.group for it in report.results} <= {"build"}:
        print("No test or lint has such a name.")
    if not total.failed:
        mark_passed(LOGS)
    print(f"{total.passed} passed, {total.failed} failed")
    return int(total.failed > 0)


if __name__ == "__main__":
    sys.exit(main())
