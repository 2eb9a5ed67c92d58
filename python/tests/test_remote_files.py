"""Uploads of a file that another machine writes, and whose old pages a program here has mapped."""

import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import Cluster

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not os.path.exists("/dev/fuse"), reason="it needs root and FUSE"
)

SERVER = """
import os, sys
from fileserver import libc, serve
device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
assert libc.mount(b"chunkcast-test", sys.argv[1].encode(), b"fuse", 0, options.encode()) == 0
print("mounted", flush=True)
serve(device)
"""

UPLOADER = """
import io, mmap, sys, chunkcast
id, path, source = sys.argv[1:]

class Wrapped(io.FileIO):
    pass

class Unseekable(io.FileIO):
    def seekable(self):
        return False

with open(path, "rb") as file:
    mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
assert mapping[:] == b"half" + bytes(14)
try:
    chunkcast.Client(timeout=60).upload(id, eval(source))
except chunkcast.BadInput as error:
    print(error)
"""


@pytest.fixture
def remote(tmp_path: Path) -> Iterator[str]:
    """The path of a file that is finished just after its first reading, in a private mount."""
    env = {**os.environ, "PYTHONPATH": str(Path(__file__).parents[2] / "scripts" / "harness")}
    line = ["unshare", "--mount", sys.executable, "-c", SERVER, str(tmp_path)]
    with subprocess.Popen(line, env=env, stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout and server.stdout.readline() == b"mounted\n"
            yield f"/proc/{server.pid}/root{tmp_path}/movie"
        finally:
            server.kill()


def upload(cluster: Cluster, id: str, path: str, source: str) -> bytes:
    line = [sys.executable, "-c", UPLOADER, id, path, source]
    return subprocess.check_output(line, env=cluster.env, cwd=cluster.folder)


@pytest.mark.parametrize("source", ["path", "open(path, 'rb')"])
def test_a_plain_file_is_read_past_the_cache(
    cluster: Cluster, run: str, remote: str, source: str
) -> None:
    assert upload(cluster, f"{run}/movie", remote, source) == b""
    assert cluster.command("get", f"{run}/movie", "--timeout", 60) == b"half, and the rest"


@pytest.mark.parametrize("source", ["Wrapped(path)", "Unseekable(path)"])
def test_an_object_that_reads_a_stale_cache_is_refused(
    cluster: Cluster, run: str, remote: str, source: str
) -> None:
    assert b"changed" in upload(cluster, f"{run}/movie", remote, source)
    assert cluster.command("ls", f"{run}/", "--timeout", 60) == b""
