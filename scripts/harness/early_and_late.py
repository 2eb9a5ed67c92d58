"""A cluster in which a script chooses the holders, by keeping the late servers off."""

import shutil

from cluster import BINARY, Setup, say, system, within

VOTERS, EARLY, LATE = range(5), (5, 6, 7), (8, 9, 10)


def found(cluster):
    """Six servers that store, and five voters that do not, so that no failure touches the log."""
    cluster.size = LATE[-1] + 1
    addresses = [f"{cluster.ip(n)}:27000" for n in range(cluster.size)]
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
    )
    for n in range(cluster.size):
        if n in VOTERS:
            with open(cluster.config(n), "a") as config:
                config.write(f'voter_data = "{cluster.dir}/voter-{n}"\ndisk_gb = 0.001\n')
        system(BINARY, "init", cluster.config(n))
    cluster.start(*range(cluster.size))
    if not within(
        40, lambda: sum(it["up"] for it in cluster.status().get("servers", [])) == cluster.size
    ):
        raise Setup("the new cluster did not start")


def destroy(cluster, servers):
    cluster.kill(*servers)
    for n in servers:
        shutil.rmtree(cluster.data(n))
    say(f"destroyed: servers {list(servers)}")
