"""Limited keys and quotas, through Python, series, the gateway and a detector's receiver."""

import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import boto3
import numpy as np
import pytest
from botocore.config import Config
from botocore.exceptions import ClientError
from conftest import PATIENCE, Cluster
from test_detector import detector, image, message, receiving  # noqa: F401 (a fixture)
from test_s3 import gateway, refusal

import chunkcast

DENIED = (403, "AccessDenied")


def issue(cluster: Cluster, role: str, prefix: str) -> str:
    name = f"{prefix.replace('/', '-')}-{role}"
    path = cluster.command("keys", "issue", role, "--name", name, "--prefix", prefix)
    return path.decode().strip()


def s3_as(url: str, name: str) -> Any:
    return boto3.client(
        "s3",
        endpoint_url=url,
        region_name="us-east-1",
        aws_access_key_id=name,
        aws_secret_access_key=f"{name}-secret",
        config=Config(retries={"total_max_attempts": 1}, proxies={}),
    )


def eventually(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def test_a_limited_key_has_its_own_files_and_series_and_no_others(cluster, client, run) -> None:
    large, frames = os.urandom(70 << 20), np.arange(3200, dtype=np.uint16).reshape(100, 4, 8)

    def store(writer: chunkcast.Client, prefix: str) -> None:
        writer.put(f"{prefix}/small", b"frame")
        cluster.command("put", f"{prefix}/large", "-", *keys[prefix], input=large)
        series = chunkcast.Series.create(writer, f"{prefix}/s", shape=(4, 8), dtype=np.uint16)
        with series.writer() as packs:
            packs.put_block(0, frames)

    own, other = f"{run}/own", f"{run}/other"
    keys = {own: ["--key", issue(cluster, "writer", own)], other: []}
    store(client, other)
    with cluster.connect(key=keys[own][1]) as limited:
        store(limited, own)
        for read, expected in [
            (lambda at: limited.get(f"{at}/large", 9 << 20, 10), large[9 << 20 :][:10]),
            (lambda at: chunkcast.Series(limited, f"{at}/s").get(7), frames[7].tobytes()),
            (lambda at: next(limited.follow(f"{at}/")).id, f"{own}/small"),
            (lambda at: next(limited.list(f"{at}/l")).id, f"{own}/large"),
            (lambda at: bool(limited.put(f"{at}/small", b"frame")), True),
        ]:
            assert read(own) == expected
            with pytest.raises(chunkcast.Denied):
                read(other)
        assert {it.id.split("/")[1] for it in limited.list("")} == {"own"}


def test_a_writer_gets_back_the_frames_beyond_a_quota(cluster, client, run) -> None:
    cluster.command("quota", "set", run, "--bytes", 300 * 1000)
    with pytest.raises(chunkcast.WriteFailed) as raised, client.writer() as writer:
        for n in range(1000):
            writer.put(f"{run}/{n}", bytes(1000))
    refused = raised.value.frames
    assert {(type(it.error), bytes(it.data)) for it in refused} == {
        (chunkcast.OverQuota, bytes(1000))
    }
    stored = {it.id for it in client.list(f"{run}/")}
    assert (len(stored), len(refused), stored & {it.id for it in refused}) == (300, 700, set())


def test_each_access_key_has_its_own_rights(cluster, client, run, tmp_path: Path) -> None:
    client.put(f"{run}/theirs/0", b"secret")
    client.put(f"{run}-2/0", b"secret")
    lines = [f"{it} {it}-secret {issue(cluster, it, f'{run}/own')}" for it in ("writer", "reader")]
    (tmp_path / "keys").write_text(lines[0])
    with gateway(cluster, "--access-keys", tmp_path / "keys") as url:
        writer, reader = s3_as(url, "writer"), s3_as(url, "reader")
        own = {"Bucket": run, "Key": "own/0"}
        upload = {**own, "UploadId": writer.create_multipart_upload(**own)["UploadId"]}
        tag = writer.upload_part(**upload, PartNumber=1, Body=b"frame")["ETag"]
        parts = {"Parts": [{"PartNumber": 1, "ETag": tag}]}
        writer.complete_multipart_upload(**upload, MultipartUpload=parts)
        assert [it["Name"] for it in writer.list_buckets()["Buckets"]] == [run]
        assert [it["Key"] for it in writer.list_objects_v2(Bucket=run)["Contents"]] == ["own/0"]
        for bucket, key in [(run, "theirs/0"), (run, "theirs/absent"), (f"{run}-2", "0")]:
            for call in (writer.get_object, writer.put_object, writer.delete_object):
                assert refusal(call, Bucket=bucket, Key=key) == DENIED
            assert refusal(writer.list_objects_v2, Bucket=bucket, Prefix=key) == DENIED
        cluster.command("quota", "set", run, "--bytes", 0)
        beyond = {"Bucket": run, "Key": "own/1", "Body": b"frame"}
        assert refusal(writer.put_object, **beyond) == (403, "QuotaExceeded")

        def reads(s3: Any) -> bool:
            try:
                return bool(s3.get_object(**own)["Body"].read() == b"frame")
            except ClientError as error:
                assert error.response["ResponseMetadata"]["HTTPStatusCode"] == 403
                return False

        assert (reads(writer), reads(reader)) == (True, False)
        (tmp_path / "keys").write_text(lines[1])
        eventually(lambda: (reads(writer), reads(reader)) == (False, True))
        assert refusal(reader.put_object, **own, Body=b"frame") == DENIED
        # An empty listing would make a tool delete its mirror.
        client.retire(run)
        assert refusal(reader.list_objects_v2, Bucket=run) == (410, "Retired")
        cluster.command("keys", "revoke", f"{run}-own-reader")
        eventually(lambda: refusal(reader.get_object, **own) == DENIED)


@pytest.mark.parametrize("mistake", ["typo", "new new-secret absent.key", "new new-secret keys"])
def test_a_mistake_in_the_access_keys_keeps_no_removed_key_alive(
    cluster, run, tmp_path: Path, mistake: str
) -> None:
    cluster.command("put", f"{run}/0", "-", input=b"frame")
    (tmp_path / "keys").write_text("stays stays-secret\ngoes goes-secret")
    with gateway(cluster, "--access-keys", tmp_path / "keys") as url:

        def status(name: str) -> int:
            try:
                response = s3_as(url, name).get_object(Bucket=run, Key="0")
            except ClientError as error:
                response = error.response
            return int(response["ResponseMetadata"]["HTTPStatusCode"])

        assert status("goes") == 200
        (tmp_path / "keys").write_text(f"{mistake}\nstays   stays-secret")
        eventually(lambda: status("goes") == 403)
        assert status("stays") == 200
        (tmp_path / "keys").write_text("goes goes-secret")
        eventually(lambda: (status("goes"), status("stays")) == (200, 403))


def test_evicting_gives_room_back_and_the_gateway_opens_no_more_of_the_archive(
    cluster, client, run, tmp_path: Path
) -> None:
    cluster.command("quota", "set", run, "--bytes", 15)
    for name in ("before", "own", "past"):
        client.put(f"{run}/old/{name}/0", b"frame")
    with pytest.raises(chunkcast.OverQuota):
        client.put(f"{run}/new/0", b"frame")
    (tmp_path / "archive").mkdir()
    cluster.command("archive", f"{run}/old", tmp_path / "archive")
    cluster.command("evict", f"{run}/old", "--yes")
    client.put(f"{run}/new/0", b"frame")

    key = issue(cluster, "reader", f"{run}/old/own")
    (tmp_path / "keys").write_text(f"reader reader-secret {key}")
    with gateway(cluster, "--access-keys", tmp_path / "keys") as url:
        s3 = s3_as(url, "reader")
        for prefix in ("", "old/", "old/own/"):
            listed = s3.list_objects_v2(Bucket=run, Prefix=prefix)["Contents"]
            assert [it["Key"] for it in listed] == ["old/own/0"]
        assert s3.get_object(Bucket=run, Key="old/own/0")["Body"].read() == b"frame"
        assert refusal(s3.get_object, Bucket=run, Key="old/past/0") == DENIED
        assert refusal(s3.list_objects_v2, Bucket=run, Prefix="old/past/") == DENIED


def test_a_receiver_spools_beyond_a_quota_and_stores_all_once_it_is_raised(
    cluster,
    client,
    run,
    detector,  # noqa: F811
    tmp_path: Path,
) -> None:
    push, port = detector
    client.put(f"{run}/earlier", bytes(90_000))
    cluster.command("quota", "set", run, "--bytes", 110_000)
    with receiving(cluster, port, run, tmp_path, "--key", issue(cluster, "writer", run)) as it:
        it.await_log("warning: .* of its quota")
        for sent in [message("start", number_of_images=20), *map(image, range(20)), message("end")]:
            push.send(sent)
        it.await_log("spooled: over-quota")
        eventually(lambda: it.metric("over_quota_total") > 60 and it.metric("spool_messages") > 10)
        cluster.command("quota", "remove", run)
        verdict = it.verdict()
        assert (verdict["complete"], verdict["images"], it.metric("set_aside_total")) == (
            True,
            20,
            0,
        )
