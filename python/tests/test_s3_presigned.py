"""A presigned URL or form allows what its issuer signed, for as long as the issuer said."""

import datetime
from collections.abc import Iterator
from typing import Any
from unittest import mock

import pytest
import urllib3
from conftest import Cluster
from test_s3 import connect, gateway

MODE = "x-amz-meta-mode"


@pytest.fixture(scope="module")
def url(cluster: Cluster) -> Iterator[str]:
    with gateway(cluster) as url:
        yield url


def post(form: dict[str, Any], query: str = "", headers: dict[str, str] | None = None) -> int:
    fields = {**form["fields"], "file": ("frame", b"bytes")}
    return urllib3.request("POST", form["url"] + query, fields=fields, headers=headers).status


@pytest.mark.parametrize("version", ["s3", "s3v4"])
def test_only_signed_metadata_is_kept(url: str, run: str, version: str) -> None:
    s3, at = connect(url, signature_version=version), {"Bucket": run, "Key": "0"}

    def put(link: str, headers: dict[str, Any] | None = None) -> int:
        return urllib3.request("PUT", link, body=b"bytes", headers=headers).status

    link, form = s3.generate_presigned_url("put_object", at), s3.generate_presigned_post(run, "0")
    assert put(link, {MODE: "2048"}) == 403
    assert put(link, {MODE: b"2048\xff"}) in (400, 403)
    assert put(f"{link}&{MODE}=2048") == 403
    assert post(form, headers={MODE: "2048"}) == 403
    assert post(form, f"?{MODE}=2048") == 403
    two_names = urllib3.fields.RequestField(
        "",
        "2048",
        headers={
            "Content-Type": f'form-data; name="{MODE}"',
            "content-disposition": 'form-data; name="x-ignore-this"',
        },
    )
    body, kind = urllib3.encode_multipart_formdata(
        [*form["fields"].items(), two_names, ("file", ("frame", b"bytes"))]
    )
    urllib3.request("POST", form["url"], body=body, headers={"Content-Type": kind})
    assert put(link) == 200
    assert s3.head_object(**at)["Metadata"] == {}

    signed = {"Bucket": run, "Key": "1", "Metadata": {"mode": "420"}}
    assert put(s3.generate_presigned_url("put_object", signed), {MODE: "420"}) == 200
    assert post(s3.generate_presigned_post(run, "2", {MODE: "420"}, [{MODE: "420"}])) == 204
    for key in "12":
        assert s3.head_object(Bucket=run, Key=key)["Metadata"] == {"mode": "420"}


def test_a_form_lasts_until_its_policy_expires(url: str, run: str) -> None:
    s3 = connect(url, signature_version="s3v4")
    then = datetime.datetime.now(datetime.UTC).replace(tzinfo=None) - datetime.timedelta(days=6)
    with (
        mock.patch("botocore.auth.get_current_datetime", return_value=then),
        mock.patch("botocore.signers.get_current_datetime", return_value=then),
    ):
        forms = [s3.generate_presigned_post(run, "0", ExpiresIn=days * 86_400) for days in (5, 7)]
    assert [post(form) for form in forms] == [403, 204]
