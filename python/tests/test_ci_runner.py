"""The queue of scripts/test never overbooks a core, hides a failure or leaves a process behind."""

import os
import random
import socket
import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).parents[2] / "scripts" / "ci"))
from cases import Case  # noqa: E402
from job import Count, Job, Kind, shell  # noqa: E402
from lanes import Lanes  # noqa: E402
from report import Report  # noqa: E402
from runner import Runner  # noqa: E402
from times import Time  # noqa: E402


def run_jobs(folder, *jobs):
    report = Report(folder)
    Runner(report, lambda _: Time(1, 0)).run(jobs)
    return report.close()


@pytest.mark.parametrize("cores", [1, 2, 3, 7, 23, 32])
def test_every_job_gets_its_turn_and_no_lane_is_overbooked(cores):
    draw, lanes = random.Random(cores), Lanes(range(cores))
    assert [core for lane in lanes.lanes for core in lane.cores] == list(range(cores))
    waiting, running = {n: draw.choice([0.4, 0.4, 1, 2.5, 4, 8]) for n in range(300)}, []
    while waiting:
        for job, booking in lanes.admit(list(waiting.items())):
            assert len(booking.cores) >= min(cores, waiting.pop(job))
            running.append(booking)
        assert all(lane.free >= 0 for lane in lanes.lanes)
        running.pop(draw.randrange(len(running))).release()


def test_small_jobs_do_not_starve_a_large_one():
    lanes = Lanes(range(8))
    first = dict(lanes.admit([("a", 2), ("b", 1)]))
    later = dict(lanes.admit([("large", 4), ("small", 1), ("tiny", 0.4)]))
    assert [it.cores for it in later.values()] == [first["a"].cores] * 2
    first["b"].release()
    assert list(dict(lanes.admit([("large", 4)]))) == ["large"]


@pytest.mark.parametrize("cores", [2, 5, 7])
def test_a_job_that_wants_a_lane_shares_none_of_it(cores):
    assert list(dict(Lanes(range(cores)).admit([("timed", 4), ("tiny", 0.4)]))) == ["timed"]


def test_a_timed_job_waits_until_nothing_is_left_to_build_or_compute(tmp_path):
    def job(name, kind, **more):
        return Job(f"a/{name}", kind, shell(f"echo {name} >>{tmp_path}/order"), **more)

    timed, build = job("timed", Kind.REAL, quiet_cores=1), job("build", Kind.BUILD)
    run_jobs(tmp_path, timed, build, job("compute", Kind.COMPUTE, needs=["a/build"]))
    assert (tmp_path / "order").read_text().split() == ["build", "compute", "timed"]


def test_a_failed_job_runs_once_and_what_needs_it_fails_unrun(tmp_path):
    total = run_jobs(
        tmp_path,
        Job("a/first", Kind.BUILD, shell(f"echo >>{tmp_path}/runs; exit 1")),
        Job("a/second", Kind.REAL, shell(f"echo >>{tmp_path}/runs"), ["a/first"]),
        Job("a/third", Kind.REAL, shell(f"echo >>{tmp_path}/runs"), ["a/first", "a/second"]),
        Job("a/absent", Kind.REAL, ["/no/such/program"]),
        Job("a/lister", Kind.BUILD, ["true"], reveals=lambda: [Job("a/new", Kind.REAL, ["true"])]),
    )
    assert total == Count(passed=2, failed=4)
    assert (tmp_path / "runs").read_text() == "\n"


def test_a_job_leaves_no_process_and_no_folder(tmp_path):
    command = f"setsid sleep 600 & echo $! $TMPDIR >{tmp_path}/left"
    assert run_jobs(tmp_path, Job("a/untidy", Kind.REAL, shell(command))) == Count(passed=1)
    process, folder = (tmp_path / "left").read_text().split()
    assert not Path("/proc", process).exists() and not Path(folder).exists()


def test_a_stall_is_printed_beside_the_failure(tmp_path, capsys):
    # The parent is the sandbox, which notes its own late wake-ups.
    command = "sleep 1; kill -STOP $PPID; sleep 2; kill -CONT $PPID; sleep 1; exit 1"
    run_jobs(tmp_path, Job("a/stalled", Kind.REAL, shell(command)))
    assert "a wake-up was late by" in capsys.readouterr().out


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")
def test_a_real_job_has_addresses_of_its_own(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        bind = f"import socket; socket.create_server({taken.getsockname()})"
        job = Job("a/binds", Kind.REAL, [sys.executable, "-c", bind])
        assert run_jobs(tmp_path, job) == Count(passed=1)


@pytest.mark.parametrize(
    ("header", "passes"),
    [
        ("", ["ok: x"]),
        ("\n# Expected to fail: lost", ["BUG: lost"]),
        ("\n# Expected to fail, depending on timing: lost", ["ok: x", "BUG: lost", "setup: x"]),
    ],
)
def test_a_case_may_show_only_its_own_open_bug(header, passes):
    endings = {"ok: x": 0, "BUG: lost": 1, "BUG: other": 1, "setup: x": 2, "Traceback": 1}
    case = Case(Path("case"), header)
    assert [it for it, code in endings.items() if case.judge(code, it).passed] == passes
