"""Real clusters for the tests, started with `chunkcast dev up`."""

import os
import subprocess
import sys
import uuid
from contextlib import contextmanager
from pathlib import Path

import pytest

import chunkcast

if "CHUNKCAST_BIN" not in os.environ:
    pytest.exit("run scripts/test-python")
os.environ["CHUNKCAST_BINARY"] = os.environ["CHUNKCAST_BIN"]
sys.path.append(str(Path(__file__).parents[2] / "scripts" / "harness"))
import cluster as harness  # noqa: E402

# Long enough for a loaded machine with two cores. Tests of failure set their own.
PATIENCE = 60


def pytest_addoption(parser):
    parser.addoption("--part", default="1/1", metavar="K/N", help="every Nth test, from the Kth")


def pytest_collection_modifyitems(config, items):
    part, parts = map(int, config.getoption("part").split("/"))
    items[:] = items[part - 1 :: parts]


def pytest_sessionfinish(session, exitstatus):
    """A file may have fewer tests than parts."""
    is_first = session.config.getoption("part").startswith("1/")
    if exitstatus == pytest.ExitCode.NO_TESTS_COLLECTED and not is_first:
        session.exitstatus = pytest.ExitCode.OK


class Cluster:
    """A running cluster: `file` is its cluster.toml, and `binary` the chunkcast command."""

    def __init__(self, folder: Path):
        self.harness = harness.Cluster(folder)
        self.binary = harness.BINARY
        self.dev, self.servers = self.harness.dev, self.harness.dev_servers
        self.folder = folder
        self.file = folder / "cluster.toml"
        self.env = {**os.environ, "CHUNKCAST_CLUSTER": str(self.file)}

    def command(self, *arguments, input: bytes = b"") -> bytes:
        """Runs `chunkcast ARGUMENTS`, which must succeed, and returns its output."""
        line = [self.binary, *map(str, arguments)]
        return subprocess.run(
            line, env=self.env, input=input, stdout=subprocess.PIPE, check=True
        ).stdout

    def connect(self, **options) -> chunkcast.Client:
        return chunkcast.Client(self.file, **{"timeout": PATIENCE, **options})


@contextmanager
def running(folder: Path, servers: int = 8):
    cluster = Cluster(folder)
    try:
        cluster.dev("up", "--servers", servers)
        yield cluster
    finally:
        # The runner of scripts/test deletes them again if the tests pass.
        if "CHUNKCAST_KEPT_LOGS" in os.environ:
            cluster.harness.keep_logs(folder.parent.name)
        cluster.harness.close()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Shared by all tests, so leave it whole, and write only under `run`."""
    with running(tmp_path_factory.mktemp("shared") / "cluster") as cluster:
        yield cluster


@pytest.fixture
def own_cluster(tmp_path):
    """For a test that breaks things."""
    with running(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.connect() as client:
        yield client


@pytest.fixture
def run() -> str:
    """A name that no other test uses, fit for a run or a bucket."""
    return f"run-{uuid.uuid4().hex[:12]}"
