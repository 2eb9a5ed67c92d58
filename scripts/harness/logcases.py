"""What the scripts about seats and roll calls share."""

import sys

from cluster import BINARY, Setup, system, within

CONTROL = "--control" in sys.argv


def numbers(names):
    return [int(name.split(":")[1]) for name in names]


def found(cluster, size, *options, edit=lambda: None):
    """`Cluster.found`, with `edit` called on the files before `init`. It waits for `healthy`."""
    addresses = [f"{cluster.ip(n)}:27000" for n in range(size)]
    system(
        BINARY,
        "configure",
        cluster.home,
        *addresses,
        "--unicast",
        "--mtu",
        9000,
        "--data",
        cluster.dir,
        *options,
    )
    cluster.size = size
    edit()
    for n in range(size):
        system(BINARY, "init", cluster.config(n))
    cluster.start(*range(size))
    cluster.wait_until_healthy()


def append(path, text):
    path.write_text(path.read_text() + text)


def power_cut(cluster):
    cluster.kill(*list(cluster.servers))
    cluster.forget_notes()


def put_within(cluster, seconds, id):
    """The last attempt."""
    tries = []
    within(seconds, lambda: tries.append(cluster.put(id)) or tries[-1].returncode == 0)
    return tries[-1]


def await_status(cluster, seconds, what, holds):
    if not within(seconds, lambda: (status := cluster.status()) and holds(status)):
        raise Setup(f"never came about: {what}")
