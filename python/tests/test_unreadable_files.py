"""Listings in which a file's manifest is out of reach."""

import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster, running
from test_s3 import connect, gateway, refusal

from chunkcast import Unavailable

MANIFEST_BYTES = 261


@dataclass
class Stage:
    cluster: Cluster
    # Of every file in `run`, in order of ID.
    sizes: dict[str, int]
    # These have all their holders dead, and a manifest's size.
    hidden: list[str]

    def command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        line = [self.cluster.binary, *map(str, arguments), "--timeout", "5"]
        return subprocess.run(line, env=self.cluster.env, capture_output=True, text=True)


@contextmanager
def staged(folder: Path) -> Iterator[Stage]:
    with running(folder / "cluster") as cluster:
        voters = {f"server:{n}" for n in range(5)}
        with cluster.connect() as client:
            holders = {}
            for n in range(60):
                id = f"run/{n:02}"
                holders[id] = set(client.put(id, os.urandom(MANIFEST_BYTES)).holders)
        dead = min(holders.values(), key=lambda it: len(it & voters))
        assert len(dead & voters) <= 2, "a majority must be left"
        cluster.dev("fault", "kill", ",".join(dead))
        # Waits for a leader.
        cluster.command("ls", "other/", "--timeout", 60)
        hidden = [id for id in holders if holders[id] == dead]
        yield Stage(cluster, dict.fromkeys(holders, MANIFEST_BYTES), hidden)


@pytest.fixture(scope="module")
def stage(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Stage]:
    with staged(tmp_path_factory.mktemp("unreadable")) as stage:
        yield stage


def test_ls_lists_every_file_and_says_which_are_unreadable(stage: Stage) -> None:
    plain = stage.command("ls", "run/")
    assert (plain.returncode, plain.stdout.split()) == (0, list(stage.sizes))
    assert f"{stage.hidden[0]} is unreadable" in plain.stderr

    long = stage.command("ls", "run/", "-l")
    sizes = {id: "unreadable" if id in stage.hidden else str(it) for id, it in stage.sizes.items()}
    assert dict(line.split("\t")[:2] for line in long.stdout.splitlines()) == sizes
    assert long.returncode == 4

    entries = json.loads(stage.command("ls", "run/", "--json").stdout)
    assert [it["id"] for it in entries] == list(stage.sizes)
    unreadable = [(it["id"], it["size"], it["digest"]) for it in entries if it.get("unreadable")]
    assert unreadable == [(id, None, None) for id in stage.hidden]


def test_an_unreadable_file_is_no_gap_and_hides_none(stage: Stage) -> None:
    done = stage.command("ls", "run", "--missing", "--expect", "0-61")
    assert (done.returncode, done.stdout) == (3, "60-61\n")
    assert stage.hidden[0] in done.stderr
    assert stage.command("ls", "run", "--missing").returncode == 4


def test_the_rest_of_a_run_is_copied_and_the_command_fails(stage: Stage, tmp_path: Path) -> None:
    assert stage.command("get", "run", "-r", "-o", tmp_path).returncode == 4
    copied = {f"run/{name}" for name in os.listdir(tmp_path)}
    assert copied == stage.sizes.keys() - stage.hidden


def test_python_lists_it_with_no_size(stage: Stage) -> None:
    with stage.cluster.connect(timeout=5) as client:
        records = list(client.list("run/"))
        assert [it.id for it in records] == list(stage.sizes)
        unreadable = [(it.id, it.size, it.digest) for it in records if it.unreadable]
        assert unreadable == [(id, None, None) for id in stage.hidden]
        with pytest.raises(Unavailable):
            client.locate(stage.hidden[0], timeout=1)


def test_s3_lists_up_to_it_and_gives_it_no_size(stage: Stage) -> None:
    keys = [id.removeprefix("run/") for id in stage.sizes]
    first, last = (keys.index(stage.hidden[at].removeprefix("run/")) for at in (0, -1))
    with gateway(stage.cluster, timeout=2) as url:
        s3 = connect(url)

        def keys_in(page: dict[str, Any]) -> list[str]:
            return [it["Key"] for it in page.get("Contents", [])]

        rest = {}
        if first > 0:
            page = s3.list_objects_v2(Bucket="run")
            assert (keys_in(page), page["IsTruncated"]) == (keys[:first], True)
            rest = {"ContinuationToken": page["NextContinuationToken"]}
        assert refusal(s3.list_objects_v2, Bucket="run", **rest) == (503, "ServiceUnavailable")
        assert refusal(s3.get_object, Bucket="run", Key=keys[first]) == (503, "ServiceUnavailable")
        assert keys_in(s3.list_objects_v2(Bucket="run", StartAfter=keys[last])) == keys[last + 1 :]
