"""A series has the right frames by whichever route they came."""

import os
import subprocess
import time

import pytest
from test_s3 import connect, gateway, upload_parts

import chunkcast

FRAMES = [os.urandom(1000) for _ in range(400)]


def put(series, frames):
    with series.writer() as writer:
        for number, frame in frames:
            writer.put(number, frame)


@pytest.mark.parametrize("route", ["multipart", "conditional"])
def test_a_copy_whose_chunks_are_files_in_parts_is_the_same_series(cluster, client, run, route):
    original = chunkcast.Series.create(client, f"{run}/original")
    put(original, list(enumerate(FRAMES))[:300])
    put(original, list(enumerate(FRAMES))[300:])
    original.end(len(FRAMES))
    with gateway(cluster) as url:
        s3 = connect(url)
        for record in client.list(f"{run}/original/"):
            at = {"Bucket": run, "Key": f"copy/{record.id.rsplit('/', 1)[1]}"}
            content = bytes(client.get(record.id))
            if route == "multipart":
                s3.complete_multipart_upload(**upload_parts(s3, at, content[:9], content[9:]))
            else:
                s3.put_object(**at, Body=content, IfNoneMatch="*")

    copy = chunkcast.Series.create(client, f"{run}/copy")
    assert not copy.missing()
    put(copy, [(299, FRAMES[299]), (399, FRAMES[399]), (400, b"new")])
    with pytest.raises(chunkcast.WriteFailed, match="other bytes"):
        put(copy, [(399, b"other")])
    assert [bytes(it) for it in copy.read(range(401))] == [*FRAMES, b"new"]
    assert len(cluster.command("follow", f"{run}/copy", "--group", "all").split()) == 401


def series_put(cluster, run, path, piped=None):
    line = [cluster.binary, "series", "put", run, "7", path, "--timeout", "60"]
    return subprocess.run(line, env=cluster.env, input=piped, check=False).returncode


@pytest.mark.parametrize("is_piped", [False, True])
def test_an_input_that_is_no_whole_number_of_frames_binds_none(
    cluster, client, run, tmp_path, is_piped
):
    series, path = chunkcast.Series.create(client, run, shape=(1000,)), tmp_path / "frames"
    for header, status in [(b"header", 2), (b"", 0)]:
        path.write_bytes(content := header + b"".join(FRAMES[:3]))
        assert series_put(cluster, run, *(("-", content) if is_piped else (path,))) == status
    assert [bytes(it) for it in series.read(range(7, 10))] == FRAMES[:3]


def test_a_long_and_slow_pipe_that_is_refused_binds_no_frame(cluster, client, run) -> None:
    series = chunkcast.Series.create(client, run, shape=(1_000_000,))
    line = [cluster.binary, "series", "put", run, "0", "-", "--timeout", "60"]
    for header, outcome in [(b"header", (2, None)), (b"", (0, 69))]:
        with subprocess.Popen(line, env=cluster.env, stdin=subprocess.PIPE) as command:
            command.stdin.write(header + bytes(70_000_000))
            time.sleep(1.5)
        assert (command.returncode, series.newest()) == outcome


def test_a_file_that_is_still_written_becomes_no_frame(cluster, client, run, tmp_path):
    series, path = chunkcast.Series.create(client, run), tmp_path / "frame"
    with path.open("wb", buffering=0) as file:
        file.write(b"half ")
        assert series_put(cluster, run, path) == 2
        file.write(b"and half")
    assert series_put(cluster, run, path) == 0
    assert bytes(series.read([7])[0]) == b"half and half"


def test_a_command_that_outlives_its_worker_gets_the_whole_frame(cluster, client, run):
    put(chunkcast.Series.create(client, run), [(0, bytes(1_000_000))])
    line = [
        cluster.binary,
        "follow",
        run,
        "--group",
        "all",
        "--",
        "sh",
        "-c",
        "kill -9 $PPID; wc -c",
    ]
    done = subprocess.run(line, env=cluster.env, stdout=subprocess.PIPE, check=False)
    assert int(done.stdout) == 1_000_000


def test_a_live_pipe_that_breaks_off_keeps_its_whole_frames(cluster, client, run):
    series = chunkcast.Series.create(client, run, shape=(1000,))
    line = [cluster.binary, "series", "put", run, "0", "-", "--live", "--timeout", "60"]
    with subprocess.Popen(line, env=cluster.env, stdin=subprocess.PIPE, bufsize=0) as command:
        command.stdin.write(FRAMES[0])
        next(series.follow())
        command.stdin.write(b"".join(FRAMES[1:5]) + b"half")
    assert (command.returncode, series.newest()) == (2, 4)
