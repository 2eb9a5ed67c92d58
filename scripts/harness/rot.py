"""Damaging the copies on a cluster's disks."""

import os

from cluster import Cluster


def spoil(cluster: Cluster, mark: bytes) -> int:
    """Overwrites these bytes in every store, and returns how often they were found."""
    spoilt = 0
    for path in [
        it
        for n in range(cluster.size)
        for it in cluster.data(n).rglob("*")
        if "voter" not in it.parts and it.is_file()
    ]:
        with open(path, "r+b") as file:
            content, at = file.read(), -1
            while (at := content.find(mark, at + 1)) >= 0:
                os.pwrite(file.fileno(), bytes(len(mark)), at)
                os.fsync(file.fileno())
                spoilt += 1
    return spoilt
