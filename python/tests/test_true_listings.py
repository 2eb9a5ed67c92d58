"""A listing, and a search for gaps, say only what is so."""

import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError
from conftest import PATIENCE
from test_s3 import connect, gateway

MANIFEST_BYTES = 261
RETIRED = r"\(Retired\)|exit status 8"


def test_a_listing_outlives_the_retirement_of_an_inner_run(client, run):
    client.put(f"{run}/live", b"frame")
    for inner in (f"{run}/inner{number}" for number in range(5)):
        with client.writer() as writer:
            for number in range(300):
                writer.put(f"{inner}/{number}", bytes(MANIFEST_BYTES))
        with ThreadPoolExecutor() as pool:
            listings = [pool.submit(lambda: list(client.list(f"{run}/"))) for _ in range(3)]
            client.retire(inner)
        assert all(it.result()[-1].id == f"{run}/live" for it in listings)


def test_a_scan_with_one_frame_has_gaps(cluster, client, run):
    for name in ("dark.img0001", "dark.img0002", "dark.img0003", "peak.img0001"):
        client.put(f"{run}/{name}.cbf", b"frame")
    line = [cluster.binary, "ls", run, "--missing", "--expect", "1-3"]
    done = subprocess.run(line, env=cluster.env, capture_output=True, check=False)
    assert (done.returncode, done.stdout) == (3, b"peak.img#.cbf\t2-3\n")


@pytest.mark.parametrize("route", ["s3", "ls"])
def test_a_listing_of_a_run_that_is_being_retired_is_whole_or_fails(cluster, client, run, route):
    def count(prefix):
        if route == "ls":
            return len(cluster.command("ls", f"{run}/{prefix}").split())
        pages = s3.get_paginator("list_objects_v2").paginate(Bucket=run, Prefix=prefix)
        return sum(page["KeyCount"] for page in pages)

    def list_until_it_fails(prefix, has_begun):
        while True:
            listed = count(prefix)
            has_begun.set()
            assert listed == 300

    with gateway(cluster) as url, ThreadPoolExecutor() as pool:
        s3 = connect(url)
        for inner in (f"inner{number}/" for number in range(5)):
            with client.writer() as writer:
                for number in range(300):
                    writer.put(f"{run}/{inner}{number}", bytes(MANIFEST_BYTES))
            has_begun = threading.Event()
            listers = [pool.submit(list_until_it_fails, inner, has_begun) for _ in range(3)]
            has_begun.wait(PATIENCE)
            client.retire(f"{run}/{inner}")
            for lister in listers:
                with pytest.raises((subprocess.CalledProcessError, ClientError), match=RETIRED):
                    lister.result()
