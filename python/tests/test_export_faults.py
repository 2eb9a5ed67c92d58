"""Exports and arrays raise where they cannot give each frame as it was stored."""

import os
import subprocess
import sys

import numpy as np
import pytest

import chunkcast
from chunkcast.array import open_array
from chunkcast.hdf5 import export


@pytest.fixture
def series(client, run):
    series = chunkcast.Series.create(client, run, shape=(4, 4), dtype="<u2")
    with series.writer() as writer:
        writer.put_block(0, np.ones((3600, 4, 4), "<u2"))
    return series


def test_an_array_refuses_two_frames_with_one_index(client, run):
    for name in ["6", "7", "007"]:
        client.put(f"{run}/{name}", b"x")
    with pytest.raises(chunkcast.BadInput, match="both frame 7"):
        open_array(client, run, shape=(1,), dtype="u1")
    assert open_array(client, run, shape=(1,), dtype="u1", frames=range(6, 7))[0] == ord("x")


def test_a_frame_that_is_lost_after_the_survey_fails_the_export(
    client, series, tmp_path, monkeypatch
):
    read = chunkcast.Series.read

    def without_frame_7(self, numbers, module):
        return read(self, [10**6 if it == 7 else it for it in numbers], module=module)

    monkeypatch.setattr(chunkcast.Series, "read", without_frame_7)
    with pytest.raises(chunkcast.MissingFrames) as raised:
        export(client, series.run, tmp_path / "run.nxs")
    assert raised.value.gaps == [range(7, 8)] and os.listdir(tmp_path) == []


SMALL_DISK = """
import resource, sys, chunkcast.hdf5
client = chunkcast.Client(timeout=60)
for room in range(0, 100_000, 5000):
    resource.setrlimit(resource.RLIMIT_FSIZE, (room, -1))
    try:
        chunkcast.hdf5.export(client, *sys.argv[1:])
    except (OSError, RuntimeError):
        continue
    sys.exit("it was exported")
"""


def test_an_export_to_a_full_disk_raises(cluster, series, tmp_path):
    line = [sys.executable, "-c", SMALL_DISK, series.run, "run.nxs"]
    done = subprocess.run(line, env=cluster.env, cwd=tmp_path, capture_output=True, text=True)
    assert (done.returncode, done.stderr, os.listdir(tmp_path)) == (0, "", [])
