"""What the scripts about the Python package share."""

import contextlib
import os
import signal
import sys
import warnings

import chunkcast

from cluster import Setup

CONTROL = "--control" in sys.argv[1:]

warnings.filterwarnings("ignore", "Consolidated metadata")


def connect(cluster, size=3):
    """Starts the cluster, makes it the default of `chunkcast://`, and returns a client."""
    cluster.found(size)
    cluster.wait_until_healthy()
    os.environ["CHUNKCAST_CLUSTER"] = str(cluster.home / "cluster.toml")
    return chunkcast.Client()


def pause(cluster):
    for server in cluster.servers.values():
        server.send_signal(signal.SIGSTOP)


@contextlib.contextmanager
def caught(errors):
    """Adds an exception to the list."""
    try:
        yield
    except Setup:
        raise
    except Exception as error:
        errors.append(error)
