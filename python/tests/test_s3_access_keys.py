"""The gateway's file of access keys gives only the rights that its author meant."""

import shutil
import subprocess
import time

import pytest
import urllib3
from botocore.exceptions import ClientError
from conftest import PATIENCE
from test_s3 import KEY, SECRET, connect, gateway

LINE = f"{KEY} {SECRET}"


@pytest.mark.parametrize(
    "content",
    [
        f"{LINE}\r\n".encode("utf-8-sig"),
        f"# of all the beamlines\r\n{LINE}\r\n".encode("utf-8-sig"),
        f"# 20 °C\r{LINE}\r".encode("latin-1"),
    ],
)
def test_a_file_reads_the_same_however_it_was_saved(cluster, run, tmp_path, content):
    (tmp_path / "keys").write_bytes(content)
    with gateway(cluster, "--access-keys", tmp_path / "keys") as url:
        assert connect(url).list_objects_v2(Bucket=run)["KeyCount"] == 0


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ("# beamlines\n".encode("utf-8-sig"), "needs access keys"),
        (b"p4711  p4711.key\n", "line 1: the second word is a path"),
        (b"\np4711 keys\n", "line 2: the second word is a path"),
        (b"p4711 #later\n", "or a comment"),
        (b"; beamlines\n", "a comment with #"),
        (LINE.encode("utf-16"), "save it as UTF-8"),
    ],
)
def test_two_stray_words_are_no_key(cluster, tmp_path, content, cause):
    (tmp_path / "keys").write_bytes(content)
    line = [cluster.binary, "s3", "--listen", "127.0.0.1:0", "--access-keys", tmp_path / "keys"]
    done = subprocess.run(line, env=cluster.env, capture_output=True, timeout=20, check=False)
    assert done.returncode == 2
    assert cause in done.stderr.decode()


@pytest.mark.parametrize("edit", ["not UTF-8", "deleted", "narrowed beside a mistake"])
def test_no_fault_of_the_file_keeps_old_rights_alive(cluster, run, tmp_path, edit):
    listed, own = tmp_path / "keys", tmp_path / "own.key"
    shutil.copy(next(cluster.folder.rglob("writer.key")), own)
    listed.write_text(f"{LINE} own.key\n")
    with gateway(cluster, "--access-keys", listed) as url:
        s3 = connect(url)

        def write_for(seconds):
            for _ in range(10 * seconds + 1):
                s3.put_object(Bucket=run, Key="0", Body=b"x")
                time.sleep(0.1)

        write_for(0)
        if edit == "not UTF-8":
            listed.write_bytes(b"other s\xe9cret\n")
        elif edit == "deleted":
            listed.unlink()
        else:
            listed.write_text(f"{LINE} own.key\nmistake\n")
            shutil.copy(next(cluster.folder.rglob("reader.key")), own)
        with pytest.raises(ClientError) as raised:
            write_for(PATIENCE // 3)
        assert raised.value.response["ResponseMetadata"]["HTTPStatusCode"] == 403


def test_a_form_lasts_seven_days_at_most(cluster, run):
    with gateway(cluster) as url:
        for days, status in [(8, 403), (7, 204)]:
            form = connect(url).generate_presigned_post(run, "0", ExpiresIn=days * 86_400)
            fields = {**form["fields"], "file": ("frame", b"bytes")}
            assert urllib3.request("POST", form["url"], fields=fields).status == status


def test_keys_come_and_go_while_the_file_keeps_changing(cluster, run, tmp_path):
    listed, others = tmp_path / "keys", ["operator q9Tz0aa5Hd"]
    listed.write_text(f"{LINE}\n{others[0]}\n")
    with gateway(cluster, "--access-keys", listed) as url:
        link = connect(url).generate_presigned_url("get_object", {"Bucket": run, "Key": "absent"})
        for lines, status in [([LINE], 404), ([], 403), ([LINE], 404)]:
            deadline = time.monotonic() + PATIENCE // 3
            while urllib3.request("GET", link).status != status:
                assert time.monotonic() < deadline
                others.append(f"user{len(others)} secret")
                (tmp_path / "new").write_text("\n".join(lines + others))
                (tmp_path / "new").replace(listed)
                time.sleep(0.05)


def test_keys_from_a_pipe_are_refused(cluster):
    line = [cluster.binary, "s3", "--listen", "127.0.0.1:0", "--access-keys", "/dev/stdin"]
    done = subprocess.run(
        line, env=cluster.env, input=LINE.encode(), capture_output=True, timeout=20, check=False
    )
    assert done.returncode == 2
    assert b"must be a plain file" in done.stderr
