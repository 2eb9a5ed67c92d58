"""Archives in a bucket that throttles, damages uploads, or wants other keys."""

import hashlib
import http.server
import os
import subprocess
import threading
import time

import pytest

import chunkcast


class Bucket(http.server.ThreadingHTTPServer):
    """It has no conditional writes."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Request)
        self.objects, self.key, self.throttles_until, self.flips = {}, "first", 0.0, False
        self.place = f"s3://tape?endpoint=http://127.0.0.1:{self.server_port}"


class Request(http.server.BaseHTTPRequestHandler):
    def answer(self, status, body=b"", **headers):
        self.send_response(status)
        headers |= {"Content_Length": len(body), "ETag": '"0"'}
        headers["Last_Modified"] = self.date_time_string()
        for name, value in headers.items():
            self.send_header(name.replace("_", "-"), str(value))
        self.end_headers()
        self.wfile.write(body)

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.server.flips:
            body = body.replace(b"frame", b"flame")
        stated = self.headers["x-amz-content-sha256"]
        if stated not in ("UNSIGNED-PAYLOAD", hashlib.sha256(body).hexdigest()):
            return self.answer(400)
        self.server.objects[self.path] = body
        return self.answer(200)

    def do_GET(self):
        if time.monotonic() < self.server.throttles_until:
            return self.answer(503)
        if f"Credential={self.server.key}/" not in self.headers.get("Authorization", ""):
            return self.answer(403)
        if (whole := self.server.objects.get(self.path)) is None:
            return self.answer(404)
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        body = whole[first : last + 1]
        span = f"bytes {first}-{first + len(body) - 1}/{len(whole)}"
        return self.answer(206, body, Content_Range=span)


@pytest.fixture
def bucket(own_cluster, monkeypatch):
    for name, value in [
        ("CHUNKCAST_ARCHIVE_ACCESS_KEY_ID", "first"),
        ("CHUNKCAST_ARCHIVE_SECRET_ACCESS_KEY", "only-for-this-test"),
        ("NO_PROXY", "127.0.0.1"),
    ]:
        monkeypatch.setenv(name, value)
        monkeypatch.setitem(own_cluster.env, name, value)
    with own_cluster.connect() as client:
        client.put("run/0", b"frame")
    with Bucket() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def evict(cluster, bucket):
    cluster.command("archive", "run", bucket.place)
    cluster.command("evict", "run", "--yes", "--timeout", "60")


def test_a_bucket_can_tell_that_an_upload_was_damaged(own_cluster, bucket):
    bucket.flips = True
    with pytest.raises(subprocess.CalledProcessError):
        own_cluster.command("archive", "run", bucket.place)
    assert bucket.objects and b"flame" not in bucket.objects.values()


def test_a_bucket_that_throttles_is_waited_for(own_cluster, bucket):
    bucket.throttles_until = time.monotonic() + 6
    evict(own_cluster, bucket)
    assert b"frame" in bucket.objects.values()


def test_plain_http_needs_no_certificates(own_cluster, bucket, monkeypatch):
    monkeypatch.setitem(own_cluster.env, "SSL_CERT_FILE", os.devnull)
    monkeypatch.delitem(own_cluster.env, "SSL_CERT_DIR", raising=False)
    evict(own_cluster, bucket)
    assert b"frame" in bucket.objects.values()


def test_a_client_takes_up_renewed_keys(own_cluster, bucket, monkeypatch):
    evict(own_cluster, bucket)
    with own_cluster.connect() as client:
        assert client.get("run/0") == b"frame"
        bucket.key = "second"
        with pytest.raises(chunkcast.Unavailable):
            client.get("run/0")
        monkeypatch.setenv("CHUNKCAST_ARCHIVE_ACCESS_KEY_ID", "second")
        assert client.get("run/0") == b"frame"
