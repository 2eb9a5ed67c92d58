"""Sealed and evicted runs, through Python, the gateway and the receiver."""

from pathlib import Path
from typing import Any

import pytest
from botocore.exceptions import ClientError
from conftest import Cluster
from test_detector import detector, image, receiving  # noqa: F401
from test_s3 import connect, gateway

import chunkcast

SEALED_EXIT = 10


def test_an_evicted_run_is_read_from_its_archive(own_cluster: Cluster, tmp_path: Path) -> None:
    tape = tmp_path / "tape"
    with own_cluster.connect() as client, gateway(own_cluster) as url:
        s3 = connect(url)
        for key in ["a", "b/1"]:
            client.put(f"run/{key}", b"frame " + key.encode())
        own_cluster.command("archive", "run", str(tape))
        own_cluster.command("evict", "run", "--yes")

        assert (client.get("run/a"), client.get("run/b/1", 6, 3)) == (b"frame a", b"b/1")
        assert not client.put("run/a", b"frame a").holders
        with pytest.raises(chunkcast.Sealed):
            client.put("run/new", b"frame")
        assert [it["Name"] for it in s3.list_buckets()["Buckets"]] == ["run"]
        assert [it["Key"] for it in s3.list_objects_v2(Bucket="run")["Contents"]] == ["a", "b/1"]
        assert s3.head_object(Bucket="run", Key="a")["ContentLength"] == len(b"frame a")
        assert s3.get_object(Bucket="run", Key="b/1", Range="bytes=6-")["Body"].read() == b"b/1"
        s3.put_object(Bucket="run", Key="a", Body=b"frame a")
        with pytest.raises(ClientError, match="Sealed"):
            s3.put_object(Bucket="run", Key="new", Body=b"frame")

        (tape / "run/a").unlink()
        with pytest.raises(chunkcast.Unavailable, match="archive"):
            client.get("run/a")
        with pytest.raises(ClientError, match="ServiceUnavailable"):
            s3.get_object(Bucket="run", Key="a")


def test_a_receiver_keeps_what_comes_after_a_seal(
    cluster: Cluster,
    client: chunkcast.Client,
    run: str,
    detector: Any,  # noqa: F811
    tmp_path: Path,
) -> None:
    push, port = detector
    with receiving(cluster, port, run, tmp_path) as receiver:
        push.send(image(0))
        receiver.await_metric("acknowledged_total", 1)
        [first] = client.list(f"{run}/")
        cluster.command("seal", first.id.rpartition("/")[0])
        push.send(image(1))
        receiver.await_metric("acknowledged_total", 2)
        [late] = client.list(f"{run}/late-")
        assert client.get(late.id) == image(1)

        cluster.command("seal", run)
        push.send(image(2))
        assert receiver.process.wait(60) == SEALED_EXIT
    [kept] = tmp_path.rglob("*.message")
    assert kept.read_bytes().endswith(image(2))
