"""`get` exits 0 only if each ID has its own file, and harms no other."""

import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import PATIENCE


def status_of(cluster, *arguments, stdout=None):
    line = [cluster.binary, *map(str, arguments)]
    return subprocess.run(line, env=cluster.env, stdout=stdout, check=False).returncode


def put_own_names(client, run, *names):
    for name in names:
        client.put(f"{run}/{name}", name.encode())


def test_nothing_is_written_through_a_link_into_another_files_place(cluster, client, run, tmp_path):
    put_own_names(client, run, "big/0", "latest/0", "latest/1", "outside/0", "scan/0")
    out, big, other = (tmp_path / name for name in ("out", "big", "other"))
    for folder in (out / "scan", big, other):
        folder.mkdir(parents=True)
    (other / "0").write_text("not yet put")
    for name, target in [("big", big), ("latest", "scan"), ("outside", other)]:
        (out / name).symlink_to(target)
    assert status_of(cluster, "get", "-r", run, "-o", out) == 2
    assert {it.name: it.read_text() for it in (out / "scan").iterdir()} == {"0": "scan/0"}
    assert ((big / "0").read_text(), (other / "0").read_text()) == ("big/0", "not yet put")


def test_a_folder_with_a_link_is_found_to_be_there_already(cluster, run, tmp_path):
    (tmp_path / "scan").mkdir()
    (tmp_path / "scan/0").write_text("frame")
    (tmp_path / "latest").symlink_to("scan")
    cluster.command("put", run, tmp_path)
    (tmp_path / "scan/0").unlink()
    assert b"1 file copied, 1 there already" in cluster.command("get", "-r", run, "-o", tmp_path)


@pytest.fixture
def caseless(tmp_path):
    if os.geteuid() != 0:
        assert "CI" not in os.environ
        pytest.skip("it needs root")
    beneath, top = tmp_path / "beneath", tmp_path / "top"
    beneath.mkdir()
    top.mkdir()
    program = Path(__file__).with_name("caseless_disk.py")
    with subprocess.Popen([sys.executable, program, beneath, top]) as disk:
        try:
            deadline = time.monotonic() + PATIENCE
            while not top.is_mount():
                assert disk.poll() is None
                assert time.monotonic() < deadline
                time.sleep(0.05)
            yield top
        finally:
            disk.terminate()


@pytest.mark.parametrize("is_archived", [False, True])
def test_names_that_a_disk_takes_for_one_are_not_merged(
    cluster, client, run, caseless, is_archived
):
    names = [f"{name}{n}" for name in ("Dark", "dark", "Lyso/", "lyso/") for n in range(5)]
    put_own_names(client, run, *names)
    line = "get", "-r", run, "-o", caseless
    if is_archived:
        (tape := caseless.parent / "tape").mkdir()
        cluster.command("archive", run, tape)
        line = "archived", "unpack", run, tape, caseless
    for _ in range(2):
        assert status_of(cluster, *line) == 2
        files = [it for it in caseless.rglob("*") if it.is_file()]
        assert len(files) == 10
        assert all(it.read_text() == str(it.relative_to(caseless)) for it in files)


def test_a_name_that_a_disk_refuses_stops_no_other_file(cluster, client, run, caseless):
    put_own_names(client, run, "12:00.log", "12:01/0", "frame")
    assert status_of(cluster, "get", "-r", run, "-o", caseless, "--jobs", 1) == 2
    assert [it.name for it in caseless.iterdir()] == ["frame"]


def test_a_dash_is_never_a_folder(cluster, client, run, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "-").mkdir()
    (tmp_path / "-/stray").write_text("stray")
    cluster.command("put", f"{run}/0", "-", input=b"piped")
    assert client.get(f"{run}/0") == b"piped"
    assert status_of(cluster, "get", "-r", run, "-o", "-") == 2


def test_a_closed_pipe_does_not_hide_a_failure(cluster, client, run, tmp_path):
    put_own_names(client, run, "a", "a/b")
    reading, writing = os.pipe()
    os.close(reading)
    with open(writing, "wb") as closed:
        assert status_of(cluster, "get", "-r", run, "-o", tmp_path, stdout=closed) == 2
        assert status_of(cluster, "follow", run, stdout=closed) == 0


@pytest.mark.parametrize("mode", ["ab", "wb"])
def test_a_descriptor_is_written_where_its_holder_would_write(cluster, client, run, tmp_path, mode):
    put_own_names(client, run, "0", "1")
    with (tmp_path / "all").open(mode, buffering=0) as file:
        file.write(b"before ")
        for name in "01":
            assert status_of(cluster, "get", f"{run}/{name}", "-o", "/dev/stdout", stdout=file) == 0
        file.write(b" after")
    assert (tmp_path / "all").read_bytes() == b"before 01 after"
