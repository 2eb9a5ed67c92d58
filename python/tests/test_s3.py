"""The S3 gateway, as boto3, rclone and Zarr use it."""

import base64
import hashlib
import hmac
import http.client
import io
import json
import os
import selectors
import shutil
import socket
import socketserver
import ssl
import subprocess
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from urllib.parse import quote, urlsplit

import boto3
import numpy as np
import pytest
import urllib3
import zarr
from boto3.s3.transfer import TransferConfig
from botocore import UNSIGNED
from botocore.auth import S3SigV4QueryAuth, SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials
from botocore.exceptions import ClientError

KEY, SECRET = "beamline", "not-a-real-secret"
MIB = 1 << 20


@contextmanager
def gateway_process(cluster, *options, timeout=60):
    env = {**cluster.env, "AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": SECRET}
    line = [cluster.binary, "s3", "--listen", "127.0.0.1:0", "--timeout", str(timeout), *options]
    with subprocess.Popen(line, env=env, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


@contextmanager
def gateway(cluster, *options, timeout=60):
    """Gives its URL, or with `--metrics` that of its metrics as well."""
    with gateway_process(cluster, *options, timeout=timeout) as process:
        url = process.stdout.readline().strip()
        yield (url, process.stdout.readline().strip()) if "--metrics" in options else url


def connect(url, secret=SECRET, verify=None, **config):
    return boto3.client(
        "s3",
        endpoint_url=url,
        verify=verify,
        region_name="us-east-1",
        aws_access_key_id=KEY,
        aws_secret_access_key=secret,
        config=Config(retries={"total_max_attempts": 1}, proxies={}, **config),
    )


def fetch(url, headers=None):
    """The status and body of a plain GET."""
    parts = urlsplit(url)
    with closing(http.client.HTTPConnection(parts.netloc)) as connection:
        connection.request("GET", url[url.index(parts.path, 8) :], headers=headers or {})
        response = connection.getresponse()
        return response.status, response.read()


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


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_listings_are_url_encoded_on_request(s3, run, operation):
    s3.put_object(Bucket=run, Key="a b/100%+1", Body=b"")
    listing = getattr(s3, operation)(Bucket=run, EncodingType="url")
    assert (listing["EncodingType"], listing["Contents"][0]["Key"]) == ("url", "a%20b/100%25%2B1")


def test_objects_of_any_size_go_in_whole_or_in_parts(s3, client, run):
    parts, data = TransferConfig(multipart_chunksize=11 * MIB), os.urandom(64 * MIB + 1)
    at = {"Bucket": run, "Key": "movie"}
    s3.upload_fileobj(io.BytesIO(data), run, "movie", Config=parts)
    # The same bytes are the same object, however they are cut up.
    assert s3.put_object(**at, Body=data)["ETag"] == s3.head_object(**at)["ETag"]
    assert s3.get_object(**at)["Body"].read() == data == client.get(f"{run}/movie")
    across = s3.get_object(**at, Range=f"bytes={11 * MIB - 2}-{11 * MIB + 1}")["Body"].read()
    assert across == data[11 * MIB - 2 : 11 * MIB + 2]
    [listed] = s3.list_objects_v2(Bucket=run)["Contents"]
    assert (listed["Key"], listed["Size"]) == ("movie", len(data))


def upload_parts(s3, at, *parts, **options):
    """Everything but the completion, whose arguments it returns."""
    at = {**at, "UploadId": s3.create_multipart_upload(**at, **options)["UploadId"]}
    named = [
        {"PartNumber": number, "ETag": s3.upload_part(**at, PartNumber=number, Body=part)["ETag"]}
        for number, part in enumerate(parts, 1)
    ]
    return {**at, "MultipartUpload": {"Parts": named}}


def test_a_completion_is_checked_and_can_be_repeated_at_any_gateway(s3, cluster, run):
    at = {"Bucket": run, "Key": "0"}
    upload = upload_parts(s3, at, b"one", b"two")
    complete = s3.complete_multipart_upload
    assert refusal(complete, **upload, ChecksumCRC32="AAAAAA==") == (400, "BadDigest")
    assert refusal(complete, **upload, ChecksumCRC32="AAAAAA==-2") == (400, "BadDigest")
    assert refusal(complete, **upload, MpuObjectSize=5) == (400, "InvalidRequest")
    assert refusal(s3.head_object, **at)[0] == 404

    crc32 = base64.b64encode(zlib.crc32(b"onetwo").to_bytes(4, "big")).decode()
    upload |= {"ChecksumCRC32": crc32, "IfNoneMatch": "*"}
    first = complete(**upload)["ETag"]
    with gateway(cluster) as other:
        assert connect(other).complete_multipart_upload(**upload)["ETag"] == first
    assert s3.get_object(**at)["Body"].read() == b"onetwo"


def sha256_of(data):
    return base64.b64encode(hashlib.sha256(data).digest()).decode()


def test_a_checksum_is_handed_back(s3, run):
    usual, chosen = ({"Bucket": run, "Key": key} for key in ("usual", "chosen"))
    s3.put_object(**usual, Body=b"frame")
    s3.put_object(**chosen, Body=b"frame", ChecksumAlgorithm="SHA256")
    crc32 = base64.b64encode(zlib.crc32(b"frame").to_bytes(4, "big")).decode()
    for read in (s3.head_object, s3.get_object):
        assert read(**usual, ChecksumMode="ENABLED")["ChecksumCRC32"] == crc32
        assert read(**chosen, ChecksumMode="ENABLED")["ChecksumSHA256"] == sha256_of(b"frame")
        assert "ChecksumSHA256" not in read(**chosen, ChecksumMode="ENABLED", Range="bytes=1-2")
    assert s3.list_objects_v2(Bucket=run)["KeyCount"] == 2


def test_an_uploads_parts_are_remembered_with_checksums_of_their_real_bytes(s3, run):
    at, parts = {"Bucket": run, "Key": "0"}, [b"one", b"", b"three"]
    upload = upload_parts(s3, at, *parts, ChecksumAlgorithm="SHA256")
    first = upload["MultipartUpload"]["Parts"][0]
    first["ChecksumSHA256"] = sha256_of(b"other")
    assert refusal(s3.complete_multipart_upload, **upload) == (400, "InvalidPart")
    first["ChecksumSHA256"] = sha256_of(b"one")
    composite = sha256_of(b"".join(hashlib.sha256(part).digest() for part in parts)) + "-3"
    assert s3.complete_multipart_upload(**upload)["ChecksumSHA256"] == composite

    told = s3.get_object_attributes(**at, ObjectAttributes=["Checksum", "ObjectParts"])
    assert told["Checksum"]["ChecksumSHA256"] == composite
    assert [part["Size"] for part in told["ObjectParts"]["Parts"]] == [3, 0, 5]
    for number, part in enumerate(parts, 1):
        got = s3.get_object(**at, PartNumber=number)
        assert (got["Body"].read(), got["ChecksumSHA256"]) == (part, sha256_of(part))
    assert refusal(s3.get_object, **at, PartNumber=4) == (400, "InvalidPart")


def test_an_aborted_or_unknown_upload_is_never_completed(s3, run):
    at = {"Bucket": run, "Key": "0"}
    upload = upload_parts(s3, at, b"one")
    assert refusal(s3.abort_multipart_upload, **at, UploadId="never") == (404, "NoSuchUpload")
    s3.abort_multipart_upload(**at, UploadId=upload["UploadId"])
    assert refusal(s3.complete_multipart_upload, **upload) == (404, "NoSuchUpload")
    assert s3.list_objects_v2(Bucket=run)["KeyCount"] == 0


def test_only_one_taker_of_a_lock_wins(s3, run):
    def take(_):
        try:
            return s3.put_object(Bucket=run, Key="lock", Body=b"", IfNoneMatch="*") and 200
        except ClientError as error:
            return error.response["ResponseMetadata"]["HTTPStatusCode"]

    with ThreadPoolExecutor(8) as pool:
        assert sorted(pool.map(take, range(8))) == [200] + [412] * 7
    assert s3.get_object(Bucket=run, Key="lock")["Body"].read() == b""


def test_parts_that_wait_for_their_completion_take_no_memory(cluster, run):
    with gateway(cluster, "--metrics", "127.0.0.1:0", "--transport", "fanout") as (url, metrics):
        s3 = connect(url)
        upload_parts(s3, {"Bucket": run, "Key": "0"}, bytes(MIB))
        sheet = fetch(metrics)[1]
        assert b'chunkcast_s3_reserved_bytes{pool="upload"} 0\n' in sheet
        assert f"chunkcast_s3_stored_bytes_total {MIB}\n".encode() in sheet


ENDLESS_FORM = (
    b"POST /run HTTP/1.1\r\nHost: x\r\nContent-Type: multipart/form-data; boundary=x\r\n"
    b"Content-Length: 9999\r\n\r\n--x"
)


def test_strangers_cannot_lock_the_gateway(cluster, run):
    with gateway(cluster) as url, ExitStack() as stack:
        address = urlsplit(url).hostname, urlsplit(url).port
        strangers = [stack.enter_context(socket.create_connection(address)) for _ in range(1100)]
        for stranger in strangers[-3:]:
            stranger.sendall(ENDLESS_FORM)
        assert post_form(connect(url), run, "form", b"frame") == 204
        # Sooner than the half minute after which idle connections are closed anyway.
        connect(url, read_timeout=20).put_object(Bucket=run, Key="0", Body=b"frame")


def test_a_stranger_at_one_address_shuts_no_other_address_out(cluster, run):
    with gateway(cluster) as url, ExitStack() as stack:
        address = urlsplit(url).hostname, urlsplit(url).port

        def connect_from(host):
            return stack.enter_context(socket.create_connection(address, 20, (host, 0)))

        early = connect_from("127.0.0.1")
        strangers = [connect_from("127.0.0.2") for _ in range(1100)]
        for stranger in [*strangers[-4:], *(connect_from("127.0.0.3") for _ in range(4))]:
            stranger.sendall(ENDLESS_FORM)
        assert post_form(connect(url), run, "0", b"frame") == 204
        early.sendall(b"GET / HTTP/1.1\r\nHost: x\r\n\r\n")
        assert early.recv(12) == b"HTTP/1.1 403"


@pytest.mark.parametrize("hosts", [(2, 2, 2), (2, 3, 4, 5)], ids=str)
def test_two_forms_of_an_address_and_three_in_all_are_gathered_at_once(s3, url, run, hosts):
    form = s3.generate_presigned_post(run, "0")
    body, kind = urllib3.encode_multipart_formdata({**form["fields"], "file": ("f", bytes(MIB))})
    head = f"POST /{run} HTTP/1.1\r\nHost: x\r\nContent-Type: {kind}\r\nContent-Length: {len(body)}"
    with ExitStack() as stack:
        address, answered = (
            (urlsplit(url).hostname, urlsplit(url).port),
            selectors.DefaultSelector(),
        )
        for host in hosts:
            source = f"127.0.0.{host}", 0
            slow = stack.enter_context(socket.create_connection(address, 20, source))
            slow.sendall(f"{head}\r\n\r\n".encode() + body[:100_000])
            answered.register(slow, selectors.EVENT_READ)
        assert answered.select(20)[0][0].fileobj.recv(12) == b"HTTP/1.1 503"
        if len(set(hosts)) > 1:
            stack.close()
        assert post_form(s3, run, "1", b"frame") == 204


@pytest.mark.parametrize("version", ["s3", "s3v4"])
def test_signatures_expire(url, run, version):
    s3, at = connect(url, signature_version=version), {"Bucket": run, "Key": "0"}
    s3.put_object(**at, Body=b"frame")
    assert s3.list_objects(Bucket=run)["Contents"][0]["Key"] == "0"

    def presigned(seconds):
        return fetch(s3.generate_presigned_url("get_object", at, ExpiresIn=seconds))[0]

    assert [presigned(60), presigned(-1), presigned(8 * 24 * 3600)] == [200, 403, 403]
    old = "Sun, 09 Sep 2001 01:46:40 GMT"
    signature = hmac.digest(SECRET.encode(), f"GET\n\n\n{old}\n/{run}/0".encode(), "sha1")
    replayed = {"Date": old, "Authorization": f"AWS {KEY}:{base64.b64encode(signature).decode()}"}
    assert fetch(f"{url}/{run}/0", replayed)[0] == 403


def test_an_object_is_dated_after_its_source_so_that_sync_leaves_it_alone(s3, client, run):
    at, before = {"Bucket": run, "Key": "0"}, time.time()
    s3.put_object(**at, Body=b"frame")
    [listed] = s3.list_objects_v2(Bucket=run)["Contents"]
    assert listed["LastModified"].timestamp() == client.locate(f"{run}/0").committed_at
    assert before - 0.001 <= listed["LastModified"].timestamp() <= time.time()
    date = s3.head_object(**at)["LastModified"]
    assert refusal(s3.get_object, **at, IfModifiedSince=date)[0] == 304
    assert refusal(s3.get_object, **at, IfUnmodifiedSince=before - 10)[0] == 412


def test_what_cannot_be_kept_is_refused(s3, run):
    at = {"Bucket": run, "Key": "0"}
    assert refusal(s3.put_object, **at, ACL="public-read")[0] == 501
    assert refusal(s3.put_object, **at, Tagging="a=b")[0] == 501
    assert refusal(s3.create_bucket, Bucket=run, ObjectLockEnabledForBucket=True)[0] == 501


def put_presigned(url, target, body):
    """The status of a PUT whose URL holds all that it asks for, as some libraries make them."""
    request = AWSRequest("PUT", f"{url}/{target}")
    S3SigV4QueryAuth(Credentials(KEY, SECRET), "s3", "us-east-1").add_auth(request)
    return urllib3.request("PUT", request.url, body=body, retries=False, timeout=90).status


def test_a_write_that_is_not_carried_out_is_refused_and_binds_no_key(s3, url, run):
    s3.put_object(Bucket=run, Key="source", Body=b"frame")
    at = {"Bucket": run, "Key": "0"}
    assert refusal(s3.rename_object, **at, RenameSource=f"{run}/source")[0] == 501
    assert refusal(s3.put_object, **at, WebsiteRedirectLocation="/source")[0] == 501
    for query, status in {
        f"x-amz-copy-source={run}%2Fsource": 501,
        "x-id=CopyObject": 501,
        "X-Amz-Server-Side-Encryption=AES256": 501,
        "x-amz-acl=public-read": 501,
        "x-amz-checksum-unknown=AAAA": 501,
        "partNumber=1": 501,
        "uploadId=1": 501,
        "someNewOperation=": 501,
        "x-amz-checksum-crc32=AAAAAA%3D%3D": 400,
    }.items():
        assert put_presigned(url, f"{run}/0?{query}", b"frame") == status, query
    assert refusal(s3.head_object, **at)[0] == 404

    checksum = quote(sha256_of(b"frame"), safe="")
    query = f"x-id=PutObject&x-amz-meta-a=b&x-amz-acl=private&x-amz-checksum-sha256={checksum}"
    assert put_presigned(url, f"{run}/0?{query}", b"frame") == 200
    assert s3.head_object(**at, ChecksumMode="ENABLED")["ChecksumSHA256"] == sha256_of(b"frame")


def test_a_refusal_that_leaves_the_body_unread_says_that_the_connection_ends(url, run):
    def put(query, body, sent):
        request = AWSRequest("PUT", f"{url}/{run}/0?{query}")
        S3SigV4QueryAuth(Credentials(KEY, SECRET), "s3", "us-east-1").add_auth(request)
        with closing(http.client.HTTPConnection(urlsplit(url).netloc, timeout=90)) as connection:
            target, length = request.url.removeprefix(url), {"Content-Length": len(body)}
            connection.request("PUT", target, body[:sent], length)
            response = connection.getresponse()
            return response.status, response.will_close

    assert put("x-amz-acl=public-read", b"frame", sent=0) == (501, True)
    assert put("x-amz-acl=public-read", bytes(16 * MIB), sent=None) == (501, True)
    assert put("x-amz-acl=private", b"frame", sent=None) == (200, False)


def post_form(s3, run, key, content, fields=None):
    """The status of a browser's upload."""
    conditions = [{name: value} for name, value in (fields or {}).items()]
    form = s3.generate_presigned_post(run, key, Fields=fields, Conditions=conditions)
    fields = {**form["fields"], "file": ("a.cbf", content)}
    return urllib3.request("POST", form["url"], fields=fields, retries=False, timeout=90).status


def test_a_form_may_hold_any_bytes(s3, run):
    contents = [b"\r" * (4 * MIB), b"\r\n--" * MIB, os.urandom(16 * MIB), b""]
    for key, content in zip("abcd", contents, strict=True):
        assert post_form(s3, run, key, content, {"acl": "private"}) == 204
        assert s3.get_object(Bucket=run, Key=key)["Body"].read() == content


def test_a_form_is_not_stored_under_the_name_of_a_variable(s3, run):
    assert post_form(s3, run, "up/${filename}", b"frame") == 501
    assert s3.list_objects_v2(Bucket=run)["KeyCount"] == 0


def test_a_forms_tags_are_kept_or_refused(s3, run):
    def post(key, *tags, body=b"frame"):
        xml = "".join(f"<Tag><Key>{name}</Key><Value>{value}</Value></Tag>" for name, value in tags)
        fields = {"tagging": f"<Tagging><TagSet>{xml}</TagSet></Tagging>"}
        return post_form(s3, run, key, body, fields)

    def tags_of(key):
        tags = s3.get_object_tagging(Bucket=run, Key=key)["TagSet"]
        return {it["Key"]: it["Value"] for it in tags}

    assert post_form(s3, run, "0", b"frame", {"tagging": "<Tagging/>"}) == 501
    assert post("0", ("a", "<![CDATA[1]]>")) == 501
    assert post("0", ("a", "1&#13;")) == 501
    assert post("0", ("a", "1"), ("a", "2")) == 400
    assert post("d" * 200 + "/0", ("a", "1")) == 400
    assert refusal(s3.get_object_tagging, Bucket=run, Key="0")[0] == 404

    assert post("0", ("b", "x &amp; é"), ("a", "")) == 204
    assert post("0", ("a", ""), ("b", "x &amp; é")) == 204
    assert post("0", ("a", "other")) == 412
    assert tags_of("0") == {"a": "", "b": "x & é"}

    assert post("1") == 204
    assert post("1", ("a", "1"), body=b"other") == 412
    assert tags_of("1") == {}
    assert s3.list_objects_v2(Bucket=run)["KeyCount"] == 2


def test_a_forms_fields_are_heeded_or_refused_like_headers(s3, run):
    for name, value, status in [
        ("acl", "public-read", 501),
        ("x-amz-tagging", "a=b", 501),
        ("x-amz-object-lock-legal-hold", "ON", 501),
        ("x-amz-server-side-encryption-customer-algorithm", "AES256", 501),
        ("x-amz-checksum-sha256", sha256_of(b"other"), 400),
        ("Content-MD5", base64.b64encode(bytes(16)).decode(), 400),
    ]:
        assert post_form(s3, run, "0", b"frame", {name: value}) == status, name
    assert s3.list_objects_v2(Bucket=run)["KeyCount"] == 0
    lock = [post_form(s3, run, "0", b"frame", {"If-None-Match": "*"}) for _ in range(2)]
    assert lock == [204, 412]


FORM_START = (
    b'--b\r\nContent-Disposition: form-data; name="key"\r\n\r\nk\r\n'
    b'--b\r\nContent-Disposition: form-data; name="file"; filename="f"\r\n\r\n'
)


def most_memory(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) << 10


@pytest.mark.parametrize("kind", ["form", "sts"])
def test_a_body_in_tiny_pieces_takes_no_more_memory_than_its_bytes(cluster, kind):
    """These two kinds of body are gathered before their sender is known."""
    now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    signed = f"Credential={KEY}/{now[:8]}/us-east-1/sts/aws4_request, SignedHeaders=host"
    headers = {
        "form": "Content-Type: multipart/form-data; boundary=b",
        "sts": f"X-Amz-Date: {now}\r\n"
        f"Authorization: AWS4-HMAC-SHA256 {signed}, Signature={'0' * 64}",
    }[kind]
    with gateway_process(cluster) as process:
        url = urlsplit(process.stdout.readline().strip())
        connect(url.geturl()).list_buckets()
        before = most_memory(process)
        with socket.create_connection((url.hostname, url.port), timeout=60) as stranger:
            head = f"POST /run HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n{headers}"
            stranger.sendall(
                b"%s\r\n\r\n%x\r\n%s\r\n" % (head.encode(), len(FORM_START), FORM_START)
            )
            for _ in range(8000):
                stranger.sendall(b"0" * 16_000 + b"1\r\nx\r\n")
            stranger.sendall(b"9\r\n\r\n--b--\r\n\r\n0\r\n\r\n")
            assert stranger.recv(12) == b"HTTP/1.1 403"
        assert most_memory(process) - before < 64 * MIB


def test_a_chunk_larger_than_its_upload_is_not_gathered(cluster, run):
    with gateway_process(cluster) as process:
        url = process.stdout.readline().strip()
        connect(url).list_buckets()
        before = most_memory(process)
        headers = {"x-amz-decoded-content-length": "1", "x-amz-trailer": "x-amz-checksum-crc32"}
        headers["x-amz-content-sha256"] = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
        request = AWSRequest("PUT", f"{url}/{run}/0", headers)
        SigV4Auth(Credentials(KEY, SECRET), "s3", "us-east-1").add_auth(request)
        body = [b"%x\r\n" % (128 * MIB), *[bytes(MIB)] * 128]
        with closing(http.client.HTTPConnection(urlsplit(url).netloc, timeout=90)) as connection:
            with suppress(ConnectionError):
                connection.request("PUT", f"/{run}/0", iter(body), dict(request.headers))
            assert most_memory(process) - before < 64 * MIB
            with suppress(ConnectionError):
                assert connection.getresponse().status == 400


@contextmanager
def tls_proxy(url, folder):
    """Passes bytes on as they are. Gives its URL and its certificate."""
    key, certificate = folder / "key.pem", folder / "certificate.pem"
    make = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=proxy -addext"
    line = [*make.split(), "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate]
    subprocess.run(line, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)

    class Relay(socketserver.BaseRequestHandler):
        def handle(self):
            with (
                suppress(OSError),
                context.wrap_socket(self.request, server_side=True) as outer,
                socket.create_connection((urlsplit(url).hostname, urlsplit(url).port)) as inner,
                selectors.DefaultSelector() as ends,
            ):
                ends.register(outer, selectors.EVENT_READ, inner)
                ends.register(inner, selectors.EVENT_READ, outer)
                while data := (end := ends.select()[0][0]).fileobj.recv(MIB):
                    end.data.sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as proxy:
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield f"https://127.0.0.1:{proxy.server_address[1]}", str(certificate)
        finally:
            proxy.shutdown()


def test_boto3_uploads_through_a_tls_proxy(url, client, run, tmp_path):
    with tls_proxy(url, tmp_path) as (proxy, certificate):
        s3, movie = connect(proxy, verify=certificate), os.urandom(9 * MIB)
        for key, content in {"empty": b"", "frame": b"frame"}.items():
            s3.put_object(Bucket=run, Key=key, Body=content)
            assert client.get(f"{run}/{key}") == content
        s3.upload_fileobj(io.BytesIO(movie), run, "movie")
        assert client.get(f"{run}/movie") == movie


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_a_page_may_end_with_any_key(s3, run, operation):
    keys = ["%41", "a +b", "\ufffe", "\uffff/1", "\uffff/2", "\U0010ffff"]
    for key in keys:
        s3.put_object(Bucket=run, Key=key, Body=b"")
    for prefix in ["", "\uffff"]:
        pages = s3.get_paginator(operation).paginate(
            Bucket=run, Prefix=prefix, PaginationConfig={"PageSize": 1}
        )
        assert list(pages.search("Contents[].Key")) == [it for it in keys if it.startswith(prefix)]


def test_a_run_of_any_name_is_a_bucket(s3, client, run):
    client.put(f"Run_{run}/0", b"frame")
    assert s3.get_object(Bucket=f"Run_{run}", Key="0")["Body"].read() == b"frame"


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

    (tmp_path / "movie").write_bytes(os.urandom(11 * MIB))
    for name, cutoff in {"whole": "200M", "in-parts": "5M"}.items():
        line = ["rclone", "--config=", "copyto", tmp_path / "movie", f":s3:{run}/{name}"]
        subprocess.run([*line, "--s3-upload-cutoff", cutoff], env=env, check=True)
        assert (
            s3.get_object(Bucket=run, Key=name)["Body"].read() == (tmp_path / "movie").read_bytes()
        )


def test_rclone_sends_nothing_twice_and_finds_a_damaged_copy(url, run, tmp_path):
    if not shutil.which("rclone"):
        assert not os.environ.get("CI"), "CI must run this test"
        pytest.skip("rclone is not installed")
    settings = {"PROVIDER": "Other", "ENDPOINT": url, "ACCESS_KEY_ID": KEY, "UPLOAD_CUTOFF": "5M"}
    env = {f"RCLONE_S3_{name}": value for name, value in settings.items()}
    env |= {"RCLONE_S3_SECRET_ACCESS_KEY": SECRET, "PATH": os.environ["PATH"]}

    def rclone(verb):
        line = ["rclone", "--config=", "-v", verb, tmp_path, f":s3:{run}"]
        return subprocess.run(line, env=env, capture_output=True, text=True).stderr

    def write_files():
        for size in [100, 11 * MIB]:
            (tmp_path / str(size)).write_bytes(os.urandom(size))

    write_files()
    assert [rclone("copy").count("Copied") for _ in range(2)] == [2, 0]
    assert " 0 differences found" in rclone("check")
    write_files()
    assert " 2 differences found" in rclone("check")


def test_the_first_metadata_stays(s3, run):
    at = {"Bucket": run, "Key": "frame"}
    for sample in ["lysozyme", "thaumatin"]:
        s3.put_object(**at, Body=b"x", Metadata={"sample": sample})
        for read in (s3.head_object, s3.get_object):
            assert read(**at)["Metadata"] == {"sample": "lysozyme"}
    assert refusal(s3.put_object, **at, Metadata={"a": "x" * 9000}) == (400, "MetadataTooLarge")
    assert [it["Key"] for it in s3.list_objects_v2(Bucket=run)["Contents"]] == ["frame"]


def test_the_empty_file_with_which_a_mount_begins_leaves_its_name_free(s3, run):
    link = s3.generate_presigned_url("put_object", {"Bucket": run, "Key": "frame"})
    headers = {"User-Agent": "s3fs/1.90 (commit hash unknown; GnuTLS(gcrypt))"}
    answers = [urllib3.request("PUT", link, body=it, headers=headers) for it in (b"", b"frame")]
    assert [answer.status for answer in answers] == [501, 200]


def test_zarr_writes_and_reads_an_array(url, run):
    options = {"endpoint_url": url, "key": KEY, "secret": SECRET}
    pixels = np.random.default_rng(1).integers(0, 4096, (6, 128, 128), dtype="u2")
    pixels[3] = 0
    path, layout = f"s3://{run}/stack", {"shape": pixels.shape, "chunks": (1, 128, 128)}
    zarr.create_array(path, dtype="u2", storage_options=options, **layout)[:] = pixels
    assert np.array_equal(zarr.open_array(path, mode="r", storage_options=options)[:], pixels)
