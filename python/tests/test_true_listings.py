"""A listing, and a search for gaps, say only what is so."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

MANIFEST_BYTES = 261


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
