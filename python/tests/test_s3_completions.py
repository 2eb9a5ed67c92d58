"""A multipart upload is stored whole and on its condition, or its client sees it fail."""

import http.client
import socket
from collections.abc import Iterator
from typing import Any
from urllib.parse import urlsplit

import pytest
import urllib3
from conftest import PATIENCE, Cluster
from test_s3 import MIB, connect, gateway, refusal, upload_parts

# Parts that repeat are stored once. So many make a completion whose answer begins early.
PART = bytes(32 * MIB)
PARTS = 33


@pytest.fixture(scope="module")
def s3(cluster: Cluster) -> Iterator[Any]:
    with gateway(cluster) as url:
        yield connect(url)


def completion(s3: Any, upload: dict[str, Any]) -> tuple[str, bytes]:
    """The presigned URL and the body of its request."""
    where = {name: upload[name] for name in ("Bucket", "Key", "UploadId")}
    parts = "".join(
        f"<Part><PartNumber>{it['PartNumber']}</PartNumber><ETag>{it['ETag']}</ETag></Part>"
        for it in upload["MultipartUpload"]["Parts"]
    )
    body = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>"
    return s3.generate_presigned_url("complete_multipart_upload", where), body.encode()


def test_a_large_completion_that_fails_never_ends_like_a_success(s3: Any, run: str) -> None:
    at = {"Bucket": run, "Key": "movie"}

    begun = upload_parts(s3, at, b"", b"", *[PART] * PARTS, b"")

    def upload(*small_parts: bytes) -> dict[str, Any]:
        parts = [dict(it) for it in begun["MultipartUpload"]["Parts"]]
        for part, body in zip((parts[0], parts[1], parts[-1]), small_parts, strict=True):
            where = {**at, "UploadId": begun["UploadId"], "PartNumber": part["PartNumber"]}
            part["ETag"] = s3.upload_part(**where, Body=body)["ETag"]
        return {**begun, "MultipartUpload": {"Parts": parts}}

    stored = upload(b"a", b"b", b"c")
    s3.complete_multipart_upload(**stored)
    conflict = 412, "PreconditionFailed"
    assert refusal(s3.complete_multipart_upload, **stored, IfNoneMatch="*") == conflict
    for ends in [(b"x", b"b", b"c"), (b"a", b"b", b"x"), (b"a", b"longer", b"c")]:
        assert refusal(s3.complete_multipart_upload, **upload(*ends)) == conflict

    link, body = completion(s3, upload(b"a", b"x", b"c"))
    url = urlsplit(link)
    # A proxy may speak HTTP/1.0, in which only a reset tells a broken answer from a whole one.
    for version in ("1.1", "1.0"):
        head = f"POST {url.path}?{url.query} HTTP/{version}\r\nHost: {url.netloc}\r\n"
        with socket.create_connection((url.hostname, url.port), PATIENCE) as connection:
            connection.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
            response = http.client.HTTPResponse(connection)
            response.begin()
            assert response.status == 200
            with response, pytest.raises(ConnectionResetError):
                response.read()


def test_the_first_5_gib_that_a_mount_uploads_leave_the_name_free(s3: Any, run: str) -> None:
    upload = upload_parts(s3, {"Bucket": run, "Key": "movie"}, b"")
    # An ETag of this form states its part's size, which spares sending the bytes.
    upload["MultipartUpload"]["Parts"][0]["ETag"] = f"{'0' * 64}-{5120 * MIB}"
    link, body = completion(s3, upload)
    headers = {"User-Agent": "s3fs/1.90 (commit hash unknown; GnuTLS(gcrypt))"}
    answer = urllib3.request("POST", link, body=body, headers=headers, timeout=PATIENCE)
    assert answer.status == 501
    assert b"max_dirty_data=-1" in answer.data
    assert refusal(s3.head_object, Bucket=run, Key="movie")[0] == 404


def test_a_condition_on_the_start_of_an_upload_holds_at_its_end(s3: Any, run: str) -> None:
    at = {"Bucket": run, "Key": "lock"}

    def upload_with(operation: str, name: str) -> dict[str, Any]:
        client = connect(s3.meta.endpoint_url)
        client.meta.events.register(
            f"before-sign.s3.{operation}",
            lambda request, **_: request.headers.add_header(name, "*"),
        )
        return upload_parts(client, at, b"mine")

    first, second = (upload_with("CreateMultipartUpload", "If-None-Match") for _ in range(2))
    for _ in range(2):
        s3.complete_multipart_upload(**first)
        assert refusal(s3.complete_multipart_upload, **second) == (412, "PreconditionFailed")
    assert refusal(upload_with, operation="CreateMultipartUpload", name="If-Match")[0] == 501
    assert refusal(upload_with, operation="UploadPart", name="If-None-Match")[0] == 501
