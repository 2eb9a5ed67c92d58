"""What `download` and `get -o` make of the path that they are given."""

import errno
import os
import signal
import stat
import struct
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import Cluster

import chunkcast
from chunkcast._drafts import draft_of

Save = Callable[[Path], object]
# More than a pipe holds.
CONTENT = bytes(range(256)) * 1000


@pytest.fixture
def id(client: chunkcast.Client, run: str) -> str:
    client.put(f"{run}/movie", CONTENT)
    return f"{run}/movie"


@pytest.fixture(params=["download", "get", "export"])
def save(
    request: pytest.FixtureRequest, client: chunkcast.Client, cluster: Cluster, id: str
) -> Save:
    def export(path: Path) -> None:
        with draft_of(path) as draft, open(draft, "xb") as file:
            file.write(CONTENT)

    ways: dict[str, Save] = {
        "download": lambda path: client.download(id, path),
        "get": lambda path: cluster.command("get", id, "-o", path, "--timeout", 60),
        "export": export,
    }
    return ways[request.param]


@pytest.mark.parametrize("exists", [True, False])
def test_a_link_stays_a_link(save: Save, tmp_path: Path, exists: bool) -> None:
    (tmp_path / "link").symlink_to("file")
    if exists:
        (tmp_path / "file").write_bytes(b"old")
    save(tmp_path / "link")
    assert (tmp_path / "link").is_symlink()
    assert (tmp_path / "file").read_bytes() == CONTENT
    assert sorted(os.listdir(tmp_path)) == ["file", "link"]


@pytest.mark.parametrize("mode", [0o600, 0o444, 0o666], ids=oct)
def test_a_file_keeps_its_mode_and_owners(save: Save, tmp_path: Path, mode: int) -> None:
    path = tmp_path / "file"
    path.touch()
    path.chmod(mode)
    if os.geteuid() == 0:
        os.chown(path, 1234, 5678)
    old = path.stat()
    save(path)
    new = path.stat()
    assert (new.st_mode, new.st_uid, new.st_gid) == (old.st_mode, old.st_uid, old.st_gid)
    assert path.read_bytes() == CONTENT


def test_a_file_keeps_its_access_list(save: Save, tmp_path: Path) -> None:
    """Its mode shows the list's mask, which without the list would let its group in."""
    path, name = tmp_path / "file", "system.posix_acl_access"
    # The owner, user 1234, the group, the mask and the rest.
    entries = [(1, 6, -1), (2, 4, 1234), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in entries)
    path.touch()
    try:
        os.setxattr(path, name, acl)
    except OSError as error:
        pytest.skip(f"no access lists here: {error}")
    save(path)
    assert os.getxattr(path, name) == acl


@pytest.mark.parametrize("save", ["download", "get"], indirect=True)
def test_a_pipe_is_written(save: Save, tmp_path: Path) -> None:
    os.mkfifo(pipe := tmp_path / "pipe")
    with open(pipe, "r+b", buffering=0) as writer, open(pipe, "rb") as reader:
        with ThreadPoolExecutor() as threads, writer:
            read = threads.submit(reader.read)
            save(pipe)
        assert read.result() == CONTENT
    assert stat.S_ISFIFO(pipe.stat().st_mode)


def test_an_export_refuses_a_pipe(tmp_path: Path) -> None:
    os.mkfifo(tmp_path / "pipe")
    with pytest.raises(OSError), draft_of(tmp_path / "pipe") as draft:
        draft.touch()


def test_a_path_that_cannot_be_written_is_named(
    client: chunkcast.Client, id: str, tmp_path: Path
) -> None:
    for path, number in [(tmp_path / "no" / "file", errno.ENOENT), (tmp_path, errno.EISDIR)]:
        with pytest.raises(OSError) as raised:
            client.download(id, path)
        assert (raised.value.errno, raised.value.filename) == (number, str(path))


WAITS_FOR_A_PIPE = """
import signal, sys, chunkcast
client = chunkcast.Client(timeout=60)
signal.signal(signal.SIGALRM, signal.default_int_handler)
signal.setitimer(signal.ITIMER_REAL, 1, 1)
try:
    client.download(*sys.argv[1:])
finally:
    # An alarm during a slow exit, with the handler gone, would end the process.
    signal.setitimer(signal.ITIMER_REAL, 0)
"""


@pytest.mark.parametrize("has_reader", [False, True])
def test_a_wait_for_a_pipe_answers_ctrl_c(
    cluster: Cluster, id: str, tmp_path: Path, has_reader: bool
) -> None:
    os.mkfifo(pipe := tmp_path / "pipe")
    with open(pipe if has_reader else os.devnull, "r+b", buffering=0):
        line = [sys.executable, "-c", WAITS_FOR_A_PIPE, id, str(pipe)]
        done = subprocess.run(line, env=cluster.env, cwd=tmp_path, capture_output=True, timeout=60)
    assert done.returncode == -signal.SIGINT, done.stderr
