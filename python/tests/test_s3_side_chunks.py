"""An object's metadata is stored with it or not at all, and a mount sees its folders truly."""

import itertools
import json
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
import urllib3
from botocore.exceptions import ClientError
from conftest import running
from test_s3 import MIB, connect, gateway, refusal, upload_parts

SAMPLE = {"sample": "lysozyme"}


@pytest.fixture(scope="module")
def s3(cluster):
    with gateway(cluster) as url:
        yield connect(url)


def used_bytes(cluster, run):
    quotas = json.loads(cluster.command("quota", "list", "--json"))
    return next(it["used_bytes"] for it in quotas if it["prefix"] == f"{run}/")


def test_an_upload_that_meets_a_seal_has_its_metadata_or_is_absent(s3, cluster, run):
    def upload_until_refused(writer):
        for number in itertools.count():
            try:
                s3.put_object(Bucket=run, Key=f"{writer}-{number}", Body=b"x", Metadata=SAMPLE)
            except ClientError as error:
                return number, error.response["Error"]["Code"]

    for writer in range(8):
        s3.put_object(Bucket=run, Key=f"{writer}-0", Body=b"x", Metadata=SAMPLE)
    with ThreadPoolExecutor(8) as pool:
        ends = pool.map(upload_until_refused, range(8))
        cluster.command("seal", run, "--timeout", 60)
    for writer, (number, code) in enumerate(ends):
        assert code == "Sealed"
        assert s3.head_object(Bucket=run, Key=f"{writer}-{number - 1}")["Metadata"] == SAMPLE
        assert refusal(s3.head_object, Bucket=run, Key=f"{writer}-{number}")[0] == 404


@pytest.mark.parametrize("extra", [{"Metadata": SAMPLE}, {"ChecksumAlgorithm": "SHA256"}])
def test_what_has_no_place_in_a_long_folder_is_refused(s3, run, extra):
    at = {"Bucket": run, "Key": "folder/" * 30 + "frame"}
    assert refusal(s3.put_object, **at, Body=b"x", **extra) == (400, "KeyTooLongError")
    s3.put_object(**at, Body=b"other")
    assert s3.get_object(**at)["Body"].read() == b"other"


def test_an_upload_that_a_quota_refuses_leaves_its_key_to_the_next(s3, cluster, run):
    at = {"Bucket": run, "Key": "0"}
    cluster.command("quota", "set", run, "--bytes", 1000)
    assert refusal(s3.put_object, **at, Body=bytes(1000), Metadata=SAMPLE)[1] == "QuotaExceeded"
    assert refusal(s3.head_object, **at)[0] == 404
    cluster.command("quota", "set", run, "--bytes", 2000)
    s3.put_object(**at, Body=bytes(1000), Metadata={"sample": "thaumatin"})
    assert s3.head_object(**at)["Metadata"] == {"sample": "thaumatin"}


def test_an_upload_that_loses_its_key_changes_nothing_about_the_object(s3, run):
    at, content = {"Bucket": run, "Key": "0"}, os.urandom(2 * MIB)
    s3.put_object(**at, Body=content)
    assert refusal(s3.put_object, **at, Body=b"other", Metadata=SAMPLE)[0] == 412
    upload = upload_parts(s3, at, content[:MIB], content[MIB:], Metadata=SAMPLE)
    assert refusal(s3.complete_multipart_upload, **upload, IfNoneMatch="*")[0] == 412
    read = s3.get_object(**at, PartNumber=1)
    assert (read["Metadata"], read["Body"].read()) == ({}, content)


def test_metadata_that_cannot_be_read_is_an_error(cluster, run, tmp_path):
    at = {"Bucket": run, "Key": "0"}
    with gateway(cluster) as url:
        connect(url).put_object(**at, Body=b"x", Metadata=SAMPLE)
    cluster.command("archive", run, tmp_path)
    cluster.command("evict", run, "--yes")
    for path in tmp_path.rglob("*"):
        if path.is_file() and b"lysozyme" in path.read_bytes():
            path.unlink()
    with gateway(cluster, timeout=3) as url:
        assert refusal(connect(url).head_object, **at)[0] == 503


def test_a_folders_marker_has_a_folders_type(s3, run):
    for key, kind in [("scan/", "application/x-directory"), ("scan/0", "binary/octet-stream")]:
        s3.put_object(Bucket=run, Key=key, Body=b"")
        for read in (s3.head_object, s3.get_object):
            assert read(Bucket=run, Key=key).get("ContentType") == kind


def test_a_mount_finds_a_retired_run_as_a_folder_that_it_cannot_read(s3, cluster, run):
    s3.put_object(Bucket=run, Key="scan/0", Body=b"x")
    cluster.command("retire", f"{run}/scan", "--yes")

    def ask(method, operation, **arguments):
        link = s3.generate_presigned_url(operation, {"Bucket": run, **arguments})
        return urllib3.request(method, link, headers={"User-Agent": "s3fs/1.90"})

    folder = ask("HEAD", "head_object", Key="scan/")
    assert (folder.status, folder.headers["Content-Type"]) == (200, "application/x-directory")
    assert ask("GET", "get_object", Key="scan/0").status == 410
    assert ask("HEAD", "head_object", Key="scan/0/").status == 410
    assert ask("HEAD", "head_object", Key="absent/").status == 404


def test_metadata_stays_once_any_upload_is_acknowledged(s3, run):
    def upload_and_read(at, sample):
        s3.put_object(**at, Body=bytes(MIB), Metadata={"sample": sample})
        return s3.head_object(**at)["Metadata"]["sample"]

    with ThreadPoolExecutor() as pool:
        for at in ({"Bucket": run, "Key": str(number)} for number in range(30)):
            assert len(set(pool.map(upload_and_read, [at, at], "ab"))) == 1


def test_an_upload_with_no_metadata_gets_none_from_one_that_failed(s3, cluster, run):
    at = {"Bucket": run, "Key": "0"}
    # The room suffices for its part and its metadata, but not for its list and manifest too.
    cluster.command("quota", "set", run, "--bytes", 1300)
    old = connect(s3.meta.endpoint_url, request_checksum_calculation="when_required")
    upload = upload_parts(old, at, bytes(1000), Metadata=SAMPLE)
    for room in itertools.count(1300, 10):
        cluster.command("quota", "set", run, "--bytes", room)
        before = used_bytes(cluster, run)
        assert refusal(old.complete_multipart_upload, **upload)[1] == "QuotaExceeded"
        if used_bytes(cluster, run) > before + 10:
            break
    cluster.command("quota", "remove", run)
    s3.put_object(**at, Body=bytes(1000))
    assert s3.head_object(**at)["Metadata"] == {}


def test_a_range_is_served_only_of_the_object_that_if_range_names(s3, run):
    tag = s3.put_object(Bucket=run, Key="0", Body=b"pixels")["ETag"]
    link = s3.generate_presigned_url("get_object", {"Bucket": run, "Key": "0"})
    date = urllib3.request("GET", link).headers["Last-Modified"]
    for named, body in [(tag, b"els"), (date, b"els"), ('"other"', b"pixels")]:
        headers = {"Range": "bytes=3-", "If-Range": named}
        assert urllib3.request("GET", link, headers=headers).data == body


def test_a_mount_can_check_a_bucket_whose_first_run_is_retired(s3, cluster, run):
    s3.put_object(Bucket=run, Key="scan/0", Body=b"x")
    cluster.command("retire", f"{run}/scan", "--yes")
    signer = connect(s3.meta.endpoint_url, signature_version="s3v4")
    link = signer.generate_presigned_url("list_objects", {"Bucket": run})
    for agent, status in [("s3fs/1.90", 200), ("rclone/1.60", 410)]:
        assert urllib3.request("GET", link, headers={"User-Agent": agent}).status == status


def test_a_minority_gives_metadata_or_says_that_it_cannot_know(tmp_path):
    with running(tmp_path / "cluster", 3) as cluster, gateway(cluster) as url:
        s3 = connect(url)
        s3.put_object(Bucket="run", Key="with", Body=b"x", Metadata=SAMPLE)
        s3.put_object(Bucket="run", Key="without", Body=b"x")
        for server in (1, 2):
            cluster.dev("fault", "kill", f"server:{server}")
        assert s3.get_object(Bucket="run", Key="with")["Metadata"] == SAMPLE
        bare = s3.head_object(Bucket="run", Key="without")["ResponseMetadata"]["HTTPHeaders"]
        assert "x-chunkcast-metadata-unknown" in bare


def test_a_reader_sees_one_set_of_metadata_while_uploads_race(s3, run):
    def upload(at, sample):
        s3.put_object(**at, Body=b"x", Metadata={"sample": sample})

    def watch(at, uploads):
        seen, is_over = set(), False
        while not is_over:
            is_over = all(it.done() for it in uploads)
            try:
                seen.add(s3.head_object(**at)["Metadata"].get("sample"))
            except ClientError as error:
                assert error.response["Error"]["Code"] == "404"
        return seen

    with ThreadPoolExecutor(8) as pool:
        for at in ({"Bucket": run, "Key": str(number)} for number in range(40)):
            uploads = [pool.submit(upload, at, sample) for sample in "abcd"]
            watchers = [pool.submit(watch, at, uploads) for _ in range(4)]
            assert [it.result() for it in uploads] == [None] * 4
            assert len(set().union(*(it.result() for it in watchers))) == 1


def leaves_a_draft(s3, cluster, at, sample):
    """Has a quota refuse an upload with ever more room, until its metadata is stored."""
    run, metadata = at["Bucket"], {"sample": sample * 50}
    cluster.command("quota", "set", run, "--bytes", 100_000)
    old = connect(s3.meta.endpoint_url, request_checksum_calculation="when_required")
    upload = upload_parts(old, at, *[bytes(20)] * 50, Metadata=metadata)
    before = used_bytes(cluster, run)
    for room in range(before, before + 1500, 100):
        cluster.command("quota", "set", run, "--bytes", room)
        assert refusal(old.complete_multipart_upload, **upload)[1] == "QuotaExceeded"
        if used_bytes(cluster, run) > before + 50:
            return True
    return False


def test_an_object_never_shows_the_metadata_of_refused_uploads(s3, cluster, run):
    at = {"Bucket": run, "Key": "0"}
    for sample in "ab":
        assert leaves_a_draft(s3, cluster, at, sample)
    cluster.command("quota", "remove", run)
    s3.put_object(**at, Body=bytes(1000), Metadata=SAMPLE)
    assert s3.head_object(**at)["Metadata"] == SAMPLE


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the log commits one ID at a time")
def test_a_refused_upload_leaves_no_metadata(s3, cluster, run):
    assert not leaves_a_draft(s3, cluster, {"Bucket": run, "Key": "0"}, "a")


def test_a_lock_keeps_its_metadata_when_its_bytes_are_uploaded_again(s3, cluster, run):
    at, first = {"Bucket": run, "Key": "0"}, {"sample": "a" * 4000}
    cluster.command("quota", "set", run, "--bytes", 6000)
    s3.put_object(**at, Body=b"x", Metadata=first, IfNoneMatch="*")
    assert s3.head_object(**at)["Metadata"] == first
    cluster.command("quota", "remove", run)
    s3.put_object(**at, Body=b"x", Metadata=SAMPLE)
    assert s3.head_object(**at)["Metadata"] == first


@pytest.mark.parametrize("bar", ["seal", "quota"])
def test_metadata_that_cannot_be_added_is_refused(s3, cluster, run, bar):
    def upload(key, in_parts):
        at = {"Bucket": run, "Key": key}
        if in_parts:
            return s3.complete_multipart_upload(**upload_parts(s3, at, b"frame", Metadata=SAMPLE))
        return s3.put_object(**at, Body=b"frame", Metadata=SAMPLE)

    s3.put_object(Bucket=run, Key="bare", Body=b"frame")
    upload("annotated", in_parts=False)
    orders = {"seal": ("seal", run, "--yes"), "quota": ("quota", "set", run, "--bytes", 1)}
    cluster.command(*orders[bar])
    for in_parts in (False, True):
        assert refusal(upload, key="bare", in_parts=in_parts) == (412, "PreconditionFailed")
        upload("annotated", in_parts)
    assert s3.head_object(Bucket=run, Key="bare")["Metadata"] == {}
