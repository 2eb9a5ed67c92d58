"""Buckets in the host's name."""

import io
import os
import socket
from collections.abc import Iterator
from typing import Any

import pytest
import urllib3
from conftest import Cluster
from test_s3 import MIB, connect, fetch, gateway, refusal

import chunkcast


@pytest.fixture(autouse=True)
def every_name_is_loopback(monkeypatch: pytest.MonkeyPatch) -> None:
    resolve = socket.getaddrinfo
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda _, *rest, **named: resolve("127.0.0.1", *rest, **named)
    )


@pytest.fixture(scope="module")
def plain(cluster: Cluster) -> Iterator[str]:
    with gateway(cluster) as url:
        yield url


@pytest.fixture(scope="module")
def named(cluster: Cluster) -> Iterator[str]:
    with gateway(cluster, "--domain", "lab.test", "--domain", "s3.lab.test") as url:
        yield url


def by_name(url: str, name: str, style: str, version: str = "s3v4") -> Any:
    url = url.replace("127.0.0.1", name)
    return connect(url, s3={"addressing_style": style}, signature_version=version)


def post_form(s3: Any, bucket: str, key: str) -> urllib3.BaseHTTPResponse:
    answer = {"success_action_status": "201"}
    form = s3.generate_presigned_post(bucket, key, Fields=answer, Conditions=[answer])
    return urllib3.request("POST", form["url"], fields={**form["fields"], "file": ("f", b"form")})


@pytest.mark.parametrize("version", ["s3v4", "s3"])
@pytest.mark.parametrize(
    ("which", "name"), [("plain", "localhost"), ("plain", "s3.lab.test"), ("named", "other.test")]
)
def test_a_bucket_before_an_unknown_name_is_refused_and_binds_nothing(
    request: pytest.FixtureRequest,
    client: chunkcast.Client,
    run: str,
    which: str,
    name: str,
    version: str,
) -> None:
    url = request.getfixturevalue(which)
    client.put(f"{run}/old", b"of another run")

    def s3() -> Any:
        return by_name(url, name, "virtual", version)

    new, old = ({"Bucket": f"{run}-a", "Key": f"{run}/{it}"} for it in ("new", "old"))
    # With Version 2 the bucket is signed, so a wrong reading fails that check first.
    refused = (400, "InvalidRequest") if version == "s3v4" else (403, "SignatureDoesNotMatch")
    assert refusal(s3().put_object, **new, Body=b"x") == refused
    assert refusal(s3().create_multipart_upload, **new) == refused
    assert refusal(s3().copy_object, **new, CopySource=f"{run}/old") == refused
    assert refusal(s3().get_object, **old) == refused
    assert refusal(s3().get_object, Bucket=run, Key="never-written") == refused
    assert refusal(s3().list_objects_v2, Bucket=run) == refused
    assert fetch(s3().generate_presigned_url("get_object", old))[0] == refused[0]
    presigned = s3().generate_presigned_url("put_object", new)
    assert urllib3.request("PUT", presigned, body=b"x").status == refused[0]
    assert post_form(s3(), new["Bucket"], new["Key"]).status >= 400
    assert [it.id for it in client.list(run)] == [f"{run}/old"]


@pytest.mark.parametrize("style", ["virtual", "path"])
@pytest.mark.parametrize("version", ["s3v4", "s3"])
def test_both_styles_are_served_under_a_domain(
    named: str, client: chunkcast.Client, run: str, style: str, version: str
) -> None:
    s3, movie = by_name(named, "s3.lab.test", style, version), os.urandom(9 * MIB)
    s3.put_object(Bucket=run, Key="scan/plain", Body=b"plain")
    s3.upload_fileobj(io.BytesIO(movie), run, "movie")
    presigned = s3.generate_presigned_url("put_object", {"Bucket": run, "Key": "scan/presigned"})
    assert urllib3.request("PUT", presigned, body=b"presigned").status == 200
    location = "/scan/form" if style == "virtual" else f"/{run}/scan/form"
    assert f"<Location>{location}<".encode() in post_form(s3, run, "scan/form").data

    stored = {
        "movie": movie,
        **{f"scan/{it}": it.encode() for it in ("form", "plain", "presigned")},
    }
    assert [it["Key"] for it in s3.list_objects_v2(Bucket=run)["Contents"]] == list(stored)
    for key, content in stored.items():
        assert client.get(f"{run}/{key}") == content
        assert s3.get_object(Bucket=run, Key=key)["Body"].read() == content
    assert refusal(s3.get_object, Bucket=f"{run}-b", Key="scan/plain") == (404, "NoSuchKey")
    assert refusal(s3.get_object, Bucket=run, Key="never-written") == (404, "NoSuchKey")
    copy = {"Bucket": run, "Key": "scan/copy", "CopySource": f"{run}/movie"}
    assert refusal(s3.copy_object, **copy) == (501, "NotImplemented")


@pytest.mark.parametrize("name", ["localhost", "gateway"])
def test_a_name_of_one_label_needs_no_domain(
    plain: str, client: chunkcast.Client, run: str, name: str
) -> None:
    by_name(plain, name, "path").put_object(Bucket=run, Key="scan/0", Body=b"frame")
    assert client.get(f"{run}/scan/0") == b"frame"
