"""Editing a site's files, for the cases."""

import json
import os
import re
import shutil

import cluster as harness
from cluster import Cluster, system, within
from operating import stop


def set_keys(cluster: Cluster, n, /, **keys):
    """Edits server-N.toml. None removes a key."""
    text = cluster.config(n).read_text()
    for key, value in keys.items():
        text = re.sub(rf"(?m)^{key} = .*\n", "", text)
        if value is not None:
            text += f"{key} = {json.dumps(value)}\n"
    cluster.config(n).write_text(text)


def found(cluster: Cluster, size, *options, before_init=lambda n: None):
    """As `Cluster.found`, with a call before each server's `init`."""
    addresses = [f"{cluster.ip(n)}:27000" for n in range(size)]
    system(
        harness.BINARY,
        "configure",
        cluster.home,
        *addresses,
        "--unicast",
        "--mtu",
        9000,
        "--data",
        cluster.dir,
        "--metrics-port",
        27010,
        *options,
    )
    cluster.size = size
    for n in range(size):
        before_init(n)
        system(harness.BINARY, "init", cluster.config(n))
    cluster.start(*range(size))


def put_run(cluster: Cluster, run, count, size=1000):
    """Returns the acknowledged chunks by ID."""
    files = {f"{n:04}": os.urandom(size) for n in range(count)}
    folder = cluster.folder(f"input-{run}", files.items())
    cluster.must("put", f"{run}/", folder)
    shutil.rmtree(folder)
    return {f"{run}/{name}": content for name, content in files.items()}


def back_up(cluster: Cluster):
    """A full stop, and a copy of every folder. Returns what puts them back, in another stop."""
    servers = stop(cluster)
    for n in servers:
        system("cp", "-a", cluster.data(n), cluster.dir / f"backup-{n}")
    cluster.start(*servers)
    cluster.wait_until_healthy()

    def restore(only_restart=False):
        running = stop(cluster)
        for n in [] if only_restart else servers:
            shutil.rmtree(cluster.data(n))
            system("cp", "-a", cluster.dir / f"backup-{n}", cluster.data(n))
        cluster.start(*(running if only_restart else servers))
        if (
            within(40, lambda: cluster.status().get("leader"))
            and cluster.status().get("health") == "log-went-back"
        ):
            cluster.must("recover", "--yes")
        cluster.wait_until_healthy()

    return restore
