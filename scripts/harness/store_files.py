"""Looking at, and damaging, the files of a store. For the cases."""

import sys
import time

import chunkcast

CONTROL = "--control" in sys.argv[1:]


def client(cluster, timeout=10):
    return chunkcast.Client(cluster.home / "cluster.toml", timeout=timeout)


def restart(cluster, *servers):
    """Returns those that have ended again by themselves."""
    cluster.kill(*servers)
    cluster.start(*servers)
    time.sleep(4)
    return [n for n in servers if cluster.servers[n].poll() is not None]
