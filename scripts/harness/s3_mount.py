"""A gateway on loopback, and s3fs-fuse mounts of its bucket `mx1`, which has two runs."""

import os
import shutil

from cluster import Setup, within

KEYS = dict(
    AWS_ACCESS_KEY_ID="beamline",
    AWS_SECRET_ACCESS_KEY="change-me",
    AWS_EC2_METADATA_DISABLED="true",
)
NAMES = [f"{scan}/{n}" for scan in ("scan1", "scan2") for n in range(3)]


def serve(cluster):
    if not shutil.which("s3fs"):
        raise Setup("this needs s3fs")
    cluster.unshare_mounts()
    cluster.found(3)
    cluster.wait_until_healthy()
    for name in NAMES:
        cluster.must("put", f"mx1/{name}", "-", input=name.encode())
    cluster.spawn("gateway", cluster.command("s3", "--listen", f"{cluster.ip(0)}:27900"), **KEYS)
    if not within(20, lambda: "http://" in (cluster.dir / "gateway.log").read_text()):
        raise Setup("the gateway did not start")


def mount(cluster):
    """The mount's folder, or None if s3fs gives up."""
    folder, secrets = cluster.dir / "mount", cluster.dir / "passwd"
    folder.mkdir()
    secrets.write_text("beamline:change-me\n")
    secrets.chmod(0o600)
    # The short cache stands for the hours between two syncs. The default is 900 s.
    options = f"url=http://{cluster.ip(0)}:27900,use_path_request_style,endpoint=us-east-1,passwd_file={secrets},stat_cache_expire=1"
    s3fs = cluster.spawn("s3fs", ["s3fs", "mx1", folder, "-f", "-o", options], **KEYS)
    cluster.mounts.append(folder)
    within(3, lambda: s3fs.poll() is not None)
    if not within(20, lambda: s3fs.poll() is not None or os.path.ismount(folder)):
        raise Setup("s3fs neither mounted nor gave up")
    return folder if s3fs.poll() is None else None
