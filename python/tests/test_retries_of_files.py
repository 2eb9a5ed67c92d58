"""A file gets the answer that a chunk would, by whichever route it comes again."""

import itertools
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError
from test_s3 import MIB, connect, gateway, refusal, upload_parts


@pytest.fixture(scope="module")
def s3(cluster):
    with gateway(cluster) as url:
        yield connect(url)


@pytest.mark.parametrize(
    ("stage", "size"), [("sealed", 65 * MIB), ("sealed", 900), ("evicted", 900), ("full", 900)]
)
def test_a_retry_gets_a_chunks_answer_by_every_route(s3, cluster, run, tmp_path, stage, size):
    at, content = {"Bucket": run, "Key": "movie"}, os.urandom(size)
    other = content[:-1] + bytes([content[-1] ^ 1])
    first = upload_parts(s3, at, content[:100], content[100:], Metadata={"a": "b"})
    s3.complete_multipart_upload(**first)
    if stage == "full":
        cluster.command("quota", "set", run, "--bytes", size)
    elif stage == "sealed":
        cluster.command("seal", run)
    else:
        cluster.command("archive", run, tmp_path)
        cluster.command("evict", run, "--yes")

    def in_parts(data, at=at, **condition):
        upload = upload_parts(s3, at, data[:100], data[100:300], data[300:], Metadata={"a": "b"})
        s3.complete_multipart_upload(**upload, **condition)

    def whole(data, at=at, **condition):
        s3.put_object(**at, **condition, Body=data, ChecksumAlgorithm="SHA256")

    for send in (in_parts, whole):
        send(content)
        assert refusal(send, data=other)[0] == 412
        assert refusal(send, data=content, IfNoneMatch="*")[0] == 412
        assert refusal(send, data=content[:900], at={**at, "Key": "new"})[0] == 403
    line = [cluster.binary, "put", f"{run}/movie", "-", "--timeout", "60"]
    for data, status in [(content, 0), (other, 7)]:
        assert subprocess.run(line, env=cluster.env, input=data, check=False).returncode == status


def test_an_abort_and_a_completion_never_both_succeed(s3, run):
    for number in range(5):
        at = {"Bucket": run, "Key": str(number)}
        upload = upload_parts(s3, at, os.urandom(4 * MIB))
        with ThreadPoolExecutor() as pool:
            completion = pool.submit(s3.complete_multipart_upload, **upload)
            abort = pool.submit(s3.abort_multipart_upload, **at, UploadId=upload["UploadId"])
        is_stored = s3.list_objects_v2(Bucket=run, Prefix=at["Key"])["KeyCount"] == 1
        assert (not completion.exception(), not abort.exception()) == (is_stored, not is_stored)


@pytest.mark.parametrize("route", ["whole", "conditional", "in parts"])
@pytest.mark.parametrize("then", ["same", "bare", "other"])
def test_an_upload_is_whole_or_absent_whichever_inner_write_fails(s3, cluster, run, route, then):
    """The room grows by less than an inner chunk, so the quota refuses each of them in turn."""

    def send(at, data, metadata):
        if route == "in parts":
            upload = upload_parts(s3, at, data[:40], data[40:], Metadata=metadata)
            s3.complete_multipart_upload(**upload)
        else:
            condition = {"IfNoneMatch": "*"} if route == "conditional" else {}
            s3.put_object(**at, **condition, Body=data, Metadata=metadata)

    for room in itertools.count(0, 30):
        at, data, metadata = {"Bucket": run, "Key": f"{room}/0"}, os.urandom(80), {"a": "b" * 30}
        cluster.command("quota", "set", f"{run}/{room}", "--bytes", room)
        try:
            send(at, data, metadata)
            is_refused = False
        except ClientError as error:
            is_refused = True
            assert error.response["Error"]["Code"] == "QuotaExceeded"
            assert refusal(s3.head_object, **at)[0] == 404
            cluster.command("quota", "remove", f"{run}/{room}")
            data = os.urandom(80) if then == "other" else data
            metadata = metadata if then == "same" else {}
            send(at, data, metadata)
        read = s3.get_object(**at)
        assert (read["Body"].read(), read["Metadata"]) == (data, metadata)
        if not is_refused:
            break
