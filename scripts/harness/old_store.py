"""An old copy of a store lies beneath a server's mount, and only servers that are off recall that
mount.
"""

import shutil

from cluster import Cluster, Setup, system, within

WITNESSES, BARE = (0, 1, 2), 5


def has_said(cluster: Cluster, name: str, words: str) -> bool:
    log = cluster.dir / f"{name}.log"
    return bool(within(60, lambda: words in log.read_text()))


def start(cluster: Cluster, *servers: int, until: str = "serving") -> None:
    for n in servers:
        (cluster.dir / f"server-{n}.log").unlink()
    cluster.start(*servers)
    if not all(has_said(cluster, f"server-{n}", until) for n in servers):
        raise Setup(f"some server's log does not say {until!r}")


def is_denied(cluster: Cluster) -> bool:
    return bool(cluster.cli("get", "run/none", "--timeout", 2).returncode == 3)


def lose_the_log(cluster: Cluster, size: int) -> list[int]:
    """Stops all servers and unmounts the disk. Returns those that never heard of the mount."""

    def has_saved_the_site(witness: int) -> bool:
        """The hash of the store's inner path is in its map, seven bits to a byte."""
        entries = (cluster.data(BARE) / "mount-points").read_bytes().split(b"\0")
        path = int(
            next((it for it in entries if it.startswith(b"site ")), b"site 0 0 0").split()[3]
        )
        coded = bytes(
            path >> at & 127 | 128 * (path >> at > 127) for at in range(0, path.bit_length(), 7)
        )
        return bool(coded) and coded in (cluster.data(witness) / "chunks/map").read_bytes()

    stale = [n for n in range(size) if n not in (*WITNESSES, BARE)]
    cluster.unshare_mounts()
    cluster.found(size)
    cluster.wait_until_healthy()
    for n in range(8):
        cluster.must("put", f"run/{n}", "-", input=b"frame")
    cluster.kill(BARE, *stale)
    system("cp", "-a", "--sparse=always", cluster.data(BARE), cluster.dir / "disk")
    cluster.mount(cluster.dir / "disk", cluster.data(BARE), "--bind")
    start(cluster, BARE, until="registered")
    if not within(
        60,
        lambda: (
            (cluster.data(BARE) / "mount-points").exists()
            and all(map(has_saved_the_site, WITNESSES))
        ),
    ):
        raise Setup(f"the others did not save the site of server {BARE}")

    cluster.kill(*WITNESSES, BARE)
    cluster.forget_notes()
    system("umount", cluster.data(BARE))
    for n in range(5):
        shutil.rmtree(cluster.data(n) / "voter")
    return stale
