"""`chunkcast mount` for the tests."""

import errno
import os
import re
import shutil
import subprocess
import tempfile
import time
import urllib.request
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest
from conftest import PATIENCE

needs_fuse = pytest.mark.skipif(
    not os.access("/dev/fuse", os.W_OK) or not shutil.which("fusermount3"), reason="needs fuse3"
)


@dataclass
class Mount:
    path: Path
    process: subprocess.Popen
    url: str

    def __truediv__(self, name):
        return self.path / name

    def metric(self, name):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        sheet = opener.open(self.url).read().decode()
        return int(re.search(rf"^chunkcast_mount_{name}(_total)? (\d+)", sheet, re.M)[2])


@contextmanager
def serving(cluster, path, *options, timeout=PATIENCE):
    """Leaves a dead mount."""
    line = [cluster.binary, "mount", path, "--metrics=127.0.0.1:0", f"--timeout={timeout}"]
    line += options
    with subprocess.Popen(line, env=cluster.env, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == f"{path}\n"
            yield Mount(path, process, process.stdout.readline().strip())
        finally:
            process.kill()


@contextmanager
def mounted(cluster, *options, timeout=PATIENCE, under=None):
    path = Path(tempfile.mkdtemp(prefix="mount-", dir=under))
    try:
        with serving(cluster, path, *options, timeout=timeout) as mount:
            yield mount
    finally:
        subprocess.run(["fusermount3", "-uzq", path])
        path.rmdir()


@contextmanager
def raises(number=errno.EIO):
    with pytest.raises(OSError) as caught:
        yield
    assert caught.value.errno == number, caught.value


def await_truth(call):
    deadline = time.monotonic() + PATIENCE
    while not call():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def await_error(call):
    """The kernel trusts a name for a second."""
    while True:
        try:
            call()
        except OSError as error:
            return error.errno
        time.sleep(0.1)
