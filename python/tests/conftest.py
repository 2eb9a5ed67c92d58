"""Real clusters for the tests, started with `chunkcast dev up`."""

import json
import os
import subprocess
import uuid
from contextlib import contextmanager
from pathlib import Path

import pytest

import chunkcast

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
        self.binary = os.environ.get("CHUNKCAST_BIN") or pytest.exit("run scripts/test-python")
        self.folder = folder
        self.file = folder / "cluster.toml"
        self.env = {**os.environ, "CHUNKCAST_CLUSTER": str(self.file)}

    def command(self, *arguments, input: bytes = b"") -> bytes:
        """Runs `chunkcast ARGUMENTS`, which must succeed, and returns its output."""
        line = [self.binary, *map(str, arguments)]
        return subprocess.run(
            line, env=self.env, input=input, stdout=subprocess.PIPE, check=True
        ).stdout

    def dev(self, verb: str, *arguments) -> bytes:
        """Such as `dev("fault", "kill", "leader")` or `dev("heal")`."""
        return self.command("dev", verb, self.folder, *arguments)

    def servers(self) -> list[dict]:
        return json.loads(self.dev("list", "--json"))

    def connect(self, **options) -> chunkcast.Client:
        return chunkcast.Client(self.file, **{"timeout": PATIENCE, **options})


@contextmanager
def running(folder: Path, servers: int = 8):
    cluster = Cluster(folder)
    cluster.dev("up", "--servers", servers)
    try:
        yield cluster
    finally:
        cluster.dev("down")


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
