"""A retired run never looks empty, by any interface."""

import os
import re
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from botocore.exceptions import ClientError
from conftest import Cluster
from test_s3 import KEY, SECRET, connect, gateway, refusal

import chunkcast

GONE = (410, "Retired")
RETIRED_EXIT = 8
KEYS = ["a", "b/1", "b/2", "c/1", "d/inner/1", "e"]


@pytest.fixture(scope="module")
def url(cluster: Cluster) -> Iterator[str]:
    with gateway(cluster) as url:
        yield url


@pytest.fixture
def stored(client: chunkcast.Client, run: str) -> str:
    for key in KEYS:
        client.put(f"{run}/{key}", key.encode())
    return run


def command(cluster: Cluster, *words: str | Path) -> subprocess.CompletedProcess[str]:
    line = [cluster.binary, *words]
    return subprocess.run(
        line, env=cluster.env, capture_output=True, text=True, timeout=60, check=False
    )


def names(pages: Any) -> Iterator[str]:
    for page in pages:
        keys = [it["Key"] for it in page.get("Contents", [])]
        yield from sorted(keys + [it["Prefix"] for it in page.get("CommonPrefixes", [])])


def test_commands_say_retired(cluster: Cluster, stored: str, tmp_path: Path) -> None:
    cluster.command("retire", stored, "--yes")
    lines = [[verb, stored + end] for verb in ["ls", "follow"] for end in ["/", "", "/b/", "/x"]]
    lines += [["ls", "--missing", stored], ["runs", stored]]
    for line in [*lines, ["get", "-r", stored, "-o", str(tmp_path)]]:
        ran = command(cluster, *line)
        assert (ran.returncode, ran.stdout) == (RETIRED_EXIT, ""), line


def test_commands_name_what_a_wider_prefix_leaves_out(
    cluster: Cluster, stored: str, tmp_path: Path
) -> None:
    cluster.command("retire", f"{stored}/d/inner", "--yes")
    for line in [["ls", f"{stored}/"], ["get", "-r", stored, "-o", str(tmp_path)]]:
        ran = command(cluster, *line)
        assert ran.returncode == 0
        assert f"{stored}/d/inner" in ran.stderr, line
    assert command(cluster, "get", "-r", f"{stored}/d", "-o", tmp_path).returncode == RETIRED_EXIT
    assert command(cluster, "ls", "--missing", f"{stored}/d").returncode == RETIRED_EXIT


def test_python_says_retired_also_to_a_follower_that_has_begun(
    client: chunkcast.Client, stored: str
) -> None:
    follower = client.follow(f"{stored}/c/")
    assert next(follower).id == f"{stored}/c/1"
    for inner in ["c", "d/inner"]:
        client.retire(f"{stored}/{inner}")
    with pytest.raises(chunkcast.Retired):
        follower.poll()
    with pytest.raises(chunkcast.Retired):
        client.follow(f"{stored}/c/", start="newest")
    with pytest.raises(chunkcast.Retired):
        list(client.list(f"{stored}/c/", after=f"{stored}/c/0"))
    with pytest.warns(RuntimeWarning, match="retired"):
        assert list(client.list(f"{stored}/d/")) == []
    client.put(f"{stored}/c2", b"only spelt alike")
    assert [it.id for it in client.list(f"{stored}/c")] == [f"{stored}/c2"]


@pytest.mark.parametrize("call", ["list_objects", "list_objects_v2"])
@pytest.mark.parametrize("page_size", [1, 2, 1000])
def test_no_s3_listing_passes_over_a_retired_run(
    client: chunkcast.Client, url: str, stored: str, call: str, page_size: int
) -> None:
    s3 = connect(url)

    def listing(**options: str) -> Iterator[str]:
        paging = {"PageSize": page_size}
        pages = s3.get_paginator(call).paginate(Bucket=stored, PaginationConfig=paging, **options)
        return names(pages)

    for inner in ["b", "d/inner"]:
        client.retire(f"{stored}/{inner}")
    assert list(listing(Delimiter="/")) == ["a", "b/", "c/", "d/", "e"]
    assert list(listing(Delimiter="/", Prefix="d/")) == ["d/inner/"]
    assert list(listing(Prefix="c")) == ["c/1"]
    for flat in [listing(), listing(Delimiter="1")]:
        assert next(flat) == "a"
        with pytest.raises(ClientError, match="Retired"):
            next(flat)
    for prefix in ["b/", "b/1", "d/"]:
        assert refusal(getattr(s3, call), Bucket=stored, Prefix=prefix) == GONE
    # As when the run is retired between two pages.
    after = "Marker" if call == "list_objects" else "StartAfter"
    assert refusal(getattr(s3, call), Bucket=stored, **{after: "b/1"}) == GONE
    assert next(listing(**{after: "c"})) == "c/1"

    client.retire(stored)
    assert refusal(getattr(s3, call), Bucket=stored, Delimiter="/") == GONE
    assert [it["Name"] for it in s3.list_buckets(Prefix=stored)["Buckets"]] == [stored]


@pytest.mark.parametrize("options", [[], ["--fast-list"], ["--delete-before"]])
@pytest.mark.parametrize("rclone", ["rclone", "rclone-current"])
def test_rclone_sync_keeps_the_mirror_of_a_retired_run(
    client: chunkcast.Client,
    url: str,
    stored: str,
    tmp_path: Path,
    options: list[str],
    rclone: str,
    request: pytest.FixtureRequest,
) -> None:
    if not shutil.which(rclone):
        assert not os.environ.get("CI"), "CI must run this test"
        pytest.skip(f"{rclone} is not installed")
    version = re.findall(rb"\d+", subprocess.check_output([rclone, "version"]))[:2]
    if "--delete-before" in options and list(map(int, version)) >= [1, 70]:
        why = "known issue: this rclone takes a failed listing for an empty one"
        request.applymarker(pytest.mark.xfail(reason=why, raises=FileNotFoundError))
    settings = {"PROVIDER": "Other", "ENDPOINT": url, "ACCESS_KEY_ID": KEY}
    env = {f"RCLONE_S3_{name}": value for name, value in settings.items()}
    env |= {"RCLONE_S3_SECRET_ACCESS_KEY": SECRET, "PATH": os.environ["PATH"]}

    def sync() -> int:
        line = [rclone, "--config=", "sync", "--retries=1", *options, f":s3:{stored}", tmp_path]
        return subprocess.run(line, env=env, timeout=60, check=False).returncode

    assert sync() == 0
    for retired in [f"{stored}/d/inner", f"{stored}/b", stored]:
        client.retire(retired)
        assert sync() != 0
        assert [(tmp_path / key).read_text() for key in KEYS] == KEYS
