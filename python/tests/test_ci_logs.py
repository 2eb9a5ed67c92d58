"""A run of the tests does not destroy the evidence of an earlier failure."""

import runpy
from pathlib import Path

LOGS = runpy.run_path(str(Path(__file__).parents[2] / "scripts/ci/logs.py"))


def test_the_last_ten_runs_that_did_not_pass_are_kept(tmp_path):
    logs = tmp_path / "test-logs"
    for run in range(30):
        LOGS["start_afresh"](logs)
        assert not list(logs.iterdir())
        (logs / "record").write_text(str(run))
        if run >= 12:
            LOGS["mark_passed"](logs)
    kept = tmp_path.glob("failed-test-logs/*/record")
    assert sorted(int(it.read_text()) for it in kept) == list(range(2, 12))
