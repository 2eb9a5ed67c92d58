"""The S3 gateway, as boto3, rclone and Zarr use it."""

import base64
import io
import json
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import boto3
import numpy as np
import pytest
import zarr
from boto3.s3.transfer import TransferConfig
from botocore import UNSIGNED
from botocore.config import Config
from botocore.exceptions import ClientError

KEY, SECRET = "beamline", "not-a-real-secret"
MIB = 1 << 20


@contextmanager
def gateway(cluster, timeout=60):
    env = {**cluster.env, "AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": SECRET}
    line = [cluster.binary, "s3", "--listen", "127.0.0.1:0", "--timeout", str(timeout)]
    with subprocess.Popen(line, env=env, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout.readline().strip()
        finally:
            process.kill()


def connect(url, secret=SECRET, **config):
    return boto3.client(
        "s3",
        endpoint_url=url,
        region_name="us-east-1",
        aws_access_key_id=KEY,
        aws_secret_access_key=secret,
        config=Config(retries={"total_max_attempts": 1}, proxies={}, **config),
    )


def refusal(call, **arguments):
    with pytest.raises(ClientError) as raised:
        call(**arguments)
    response = raised.value.response
    return response["ResponseMetadata"]["HTTPStatusCode"], response["Error"]["Code"]


@pytest.fixture(scope="module")
def url(cluster):
    with gateway(cluster) as url:
        yield url


@pytest.fixture
def s3(url):
    return connect(url)


def test_an_object_is_a_chunk_and_is_written_once(s3, cluster, run):
    at, frame = {"Bucket": run, "Key": "a b/ü+1"}, os.urandom(300_000)
    first = s3.put_object(**at, Body=frame)["ETag"]
    assert s3.put_object(**at, Body=frame)["ETag"] == first
    assert refusal(s3.put_object, **at, Body=b"other") == (412, "PreconditionFailed")
    assert cluster.command("get", f"{run}/a b/ü+1") == frame
    assert s3.list_objects_v2(Bucket=run)["Contents"][0]["Key"] == at["Key"]
    assert s3.head_object(**at)["ContentLength"] == len(frame)
    assert s3.get_object(**at)["Body"].read() == frame
    assert s3.get_object(**at, Range="bytes=10-19")["Body"].read() == frame[10:20]
    assert s3.get_object(**at, Range="bytes=-5")["Body"].read() == frame[-5:]
    assert refusal(s3.get_object, **at, Range="bytes=300000-") == (416, "InvalidRange")
    s3.put_object(Bucket=run, Key="empty", Body=b"")
    assert "ContentRange" not in s3.get_object(Bucket=run, Key="empty", Range="bytes=-5")
    assert refusal(s3.get_object, Bucket=run, Key="absent") == (404, "NoSuchKey")
    assert refusal(s3.delete_object, **at) == (501, "NotImplemented")
    assert refusal(s3.get_object_acl, **at) == (501, "NotImplemented")

    cluster.command("retire", run, "--yes")
    assert refusal(s3.get_object, **at) == (410, "Retired")


def test_only_signed_requests_with_true_checksums_get_in(s3, url, run):
    at = {"Bucket": run, "Key": "0", "Body": b"frame"}
    assert refusal(connect(url, secret="guess").put_object, **at)[0] == 403
    assert refusal(connect(url, signature_version=UNSIGNED).put_object, **at)[0] == 403
    wrong = base64.b64encode(bytes(16)).decode()
    assert refusal(s3.put_object, **at, ContentMD5=wrong) == (400, "BadDigest")
    assert refusal(s3.put_object, **at, ChecksumCRC32="AAAAAA==") == (400, "BadDigest")
    assert refusal(s3.put_object, **at, ServerSideEncryption="AES256")[0] == 501
    assert s3.list_objects_v2(Bucket=run)["KeyCount"] == 0


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_listings_page_and_fold(s3, run, operation):
    keys = ["a", "d/1", "d/2", "d/e/1", "d0", "e/1", "z"]
    for key in keys:
        s3.put_object(Bucket=run, Key=key, Body=b"")

    def names(**arguments):
        paging = {"PageSize": 2}
        pages = s3.get_paginator(operation).paginate(
            Bucket=run, PaginationConfig=paging, **arguments
        )
        found = pages.search("[Contents[].Key, CommonPrefixes[].Prefix][]")
        return sorted(name for name in found if name)

    assert names() == keys
    assert names(Delimiter="/") == ["a", "d/", "d0", "e/", "z"]
    assert names(Delimiter="/", Prefix="d/") == ["d/1", "d/2", "d/e/"]
    assert run in [bucket["Name"] for bucket in s3.list_buckets()["Buckets"]]


def test_multipart_uploads_reach_the_chunk_limit_and_no_further(s3, run):
    parts, frame = TransferConfig(multipart_threshold=8 * MIB), os.urandom(64 * MIB)
    s3.upload_fileobj(io.BytesIO(frame), run, "whole", Config=parts)
    assert s3.get_object(Bucket=run, Key="whole")["Body"].read() == frame
    over = {"Fileobj": io.BytesIO(frame + b"!"), "Bucket": run, "Key": "over", "Config": parts}
    assert refusal(s3.upload_fileobj, **over) == (400, "EntityTooLarge")
    assert refusal(s3.head_object, Bucket=run, Key="over")[0] == 404


def test_unavailable_is_never_404(own_cluster):
    with gateway(own_cluster, timeout=3) as url:
        s3 = connect(url)
        written = own_cluster.command("put", "run/0", "-", "--json", "--timeout", 60, input=b"x")
        own_cluster.dev("fault", "pause", ",".join(json.loads(written)["holders"]))
        assert refusal(s3.get_object, Bucket="run", Key="0") == (503, "ServiceUnavailable")
        own_cluster.dev("fault", "partition", "all")
        assert refusal(s3.head_object, Bucket="run", Key="never")[0] == 503


def test_rclone_copies_a_run_out_and_checks_it(s3, url, run, tmp_path):
    if not shutil.which("rclone"):
        assert not os.environ.get("CI"), "CI must run this test"
        pytest.skip("rclone is not installed")
    frames = {f"scan{n % 3}/{n:04}": os.urandom(20_000) for n in range(60)}
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda key: s3.put_object(Bucket=run, Key=key, Body=frames[key]), frames))
    settings = {"PROVIDER": "Other", "ENDPOINT": url, "ACCESS_KEY_ID": KEY}
    env = {f"RCLONE_S3_{name}": value for name, value in settings.items()}
    env |= {"RCLONE_S3_SECRET_ACCESS_KEY": SECRET, "PATH": os.environ["PATH"]}

    def rclone(*arguments):
        line = ["rclone", "--config=", *arguments, f":s3:{run}", tmp_path]
        return subprocess.run(line, env=env, check=False).returncode

    assert rclone("copy") == 0
    assert all((tmp_path / key).read_bytes() == frame for key, frame in frames.items())
    assert rclone("check", "--download") == 0
    (tmp_path / "scan0/0000").write_bytes(bytes(20_000))
    assert rclone("check", "--download") != 0


def test_zarr_writes_and_reads_an_array(url, run):
    options = {"endpoint_url": url, "key": KEY, "secret": SECRET}
    pixels = np.random.default_rng(1).integers(0, 4096, (6, 128, 128), dtype="u2")
    pixels[3] = 0
    path, layout = f"s3://{run}/stack", {"shape": pixels.shape, "chunks": (1, 128, 128)}
    zarr.create_array(path, dtype="u2", storage_options=options, **layout)[:] = pixels
    assert np.array_equal(zarr.open_array(path, mode="r", storage_options=options)[:], pixels)
