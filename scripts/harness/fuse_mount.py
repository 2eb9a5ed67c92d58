"""`chunkcast mount` for the cases, in a mount namespace of the script's own."""

import os
import subprocess
from pathlib import Path

from cluster import Cluster, Setup, within


def mount(cluster: Cluster, *options: str) -> tuple[Path, subprocess.Popen[bytes]]:
    cluster.unshare_mounts()
    folder = cluster.folder("mount", [])
    process = cluster.spawn("mount", cluster.command("mount", folder, *options))
    cluster.mounts.append(folder)
    if not within(20, lambda: os.path.ismount(folder)):
        raise Setup("the mount did not start")
    return folder, process
