"""The operator's procedures of docs/operate, for the cases."""

import json
import shutil
import socket
import subprocess
import sys

from cluster import Bug, Cluster, Setup, declaring, outcome, within

NOT_FOUND = 3
IS_CONTROL = "--control" in sys.argv


def stop(cluster: Cluster, *servers):
    """With SIGTERM, as the unit does."""
    servers = servers or list(cluster.servers)
    for n in servers:
        cluster.servers[n].terminate()
    for n in servers:
        cluster.servers.pop(n).wait(30)
    return servers


def voters(cluster: Cluster):
    return [n for n in sorted(cluster.servers) if (cluster.data(n) / "voter").exists()]


def recover(cluster: Cluster, *options):
    done = cluster.cli("recover", "--yes", *options)
    if done.returncode:
        raise Setup(f"recover: {outcome(done)}")
    return done


def lose_logs(cluster: Cluster, servers):
    """These voters lose their own folders, as with the disks of `voter_data`. No copy is lost."""
    cluster.kill(*servers)
    for n in servers:
        shutil.rmtree(cluster.data(n) / "voter")
    cluster.start(*servers)
    wait_until_serving(cluster, servers)


def wait_until_serving(cluster: Cluster, servers):
    def listens(n):
        with socket.socket() as probe:
            return probe.connect_ex((cluster.ip(n), 27000)) == 0

    if not within(20, lambda: all(map(listens, servers)), every=0.1):
        raise Setup("a server did not start")


def holders_of(cluster: Cluster, id: str) -> list[int]:
    holders = json.loads(cluster.must("locate", id, "--json"))["holders"]
    return [int(it.split(":")[1]) for it in holders]


def put_on(cluster: Cluster, servers, content):
    """Puts chunks into `run` until these servers all hold one, and returns its ID."""
    for n in range(600):
        cluster.must("put", f"run/{n}", "-", input=content)
        if set(servers) <= set(holders_of(cluster, f"run/{n}")):
            return f"run/{n}"
    raise Setup(f"no chunk came to lie on {servers}")


def replace_disks(cluster: Cluster, servers):
    """Starts these stopped servers with empty folders."""
    for n in servers:
        shutil.rmtree(cluster.data(n))
    cluster.start(*servers)
    wait_until_serving(cluster, servers)


def recover_without(cluster: Cluster, id: str, holders: list[int], survivor: int) -> str:
    """Seven servers lose the chunk, and all voters' folders but one. No read may deny it."""
    cluster.kill(*list(cluster.servers))
    others = [n for n in range(7) if n not in holders]
    for n in set(others) - {survivor}:
        shutil.rmtree(cluster.data(n) / "voter", ignore_errors=True)
    cluster.start(*others)
    wait_until_serving(cluster, others)
    replace_disks(cluster, holders)
    recover(cluster, *declaring(holders))
    read = cluster.cli("get", id, "--timeout", 2)
    if read.returncode == NOT_FOUND:
        raise Bug(f"an acknowledged chunk is denied: {outcome(read)}")
    return f"get gives {outcome(read)}"


def leave_only(cluster: Cluster, n):
    """Stops all that run, and then starts this server, which so hears nothing new."""
    cluster.kill(*list(cluster.servers))
    cluster.start(n)
    wait_until_serving(cluster, [n])


def lines_within(cluster: Cluster, seconds, *arguments):
    """What a command prints until it ends or the time is up, its exit code, and its notes."""
    try:
        done = subprocess.run(cluster.command(*arguments), capture_output=True, timeout=seconds)
        code = done.returncode
    except subprocess.TimeoutExpired as expired:
        done, code = expired, None
    return (done.stdout or b"").decode().splitlines(), code, (done.stderr or b"").decode()
