"""A recovery with no voter's table, while the disk with a chunk's last copy is not mounted."""

import json
import shutil

from cluster import Bug, Setup, declaring, outcome, say, system, within

SIZE, LAST = 6, 5


def recover_without(cluster, disk, erased):
    """`disk` is mounted for server LAST of a healthy cluster. Its reboot erases the lists in the folders `erased`."""
    for n in range(200):
        id = f"run/{n}"
        cluster.must("put", id, "-", input=b"frame")
        holders = json.loads(cluster.must("locate", id, "--json"))["holders"]
        if f"server:{LAST}" in holders:
            break
    else:
        raise Setup(f"no chunk came to lie on server:{LAST}")

    cluster.kill(*range(SIZE))
    cluster.forget_notes(erased)
    system("umount", cluster.data(LAST))
    emptied = [n for n in range(LAST) if f"server:{n}" in holders]
    for n in range(LAST):
        shutil.rmtree(cluster.data(n) if n in emptied else cluster.data(n) / "voter")
    cluster.start(*range(SIZE))
    within(20, lambda: all((cluster.dir / f"server-{n}.log").read_text().count("serving") == 2 for n in range(LAST)))

    def recover():
        return cluster.cli("recover", "--yes", "--servers", SIZE, "--timeout", 5, *declaring(emptied))

    first = recover()
    say(f"recover: {outcome(first)}")
    if cluster.cli("get", id, "--timeout", 2).returncode == 3 or cluster.put(id, b"other", timeout=2).returncode == 0:
        raise Bug(f"{id} was denied or changed")
    # A server that waits for its mount goes on by itself. One that runs beneath it must be restarted.
    runs_bare = f"server:{LAST}/disk:0".encode() in first.stderr
    if runs_bare:
        cluster.kill(LAST)
    system("mount", "--bind", disk, cluster.data(LAST))
    if runs_bare:
        cluster.start(LAST)
    if not within(40, lambda: recover().returncode == 0 and cluster.cli("get", id).stdout == b"frame"):
        raise Bug(f"with its disk mounted, {id} gives {outcome(cluster.cli('get', id))}")
    return f"{id} was never denied"


def has_saved_the_site(cluster, witness, server):
    """The hash of the store's path within its file system is in the witness's map, seven bits to a byte."""
    listed = cluster.data(server) / "mount-points"
    entries = listed.read_bytes().split(b"\0") if listed.exists() else []
    path = int(next((it for it in entries if it.startswith(b"site ")), b"site 0 0 0").split()[3])
    coded = bytes(path >> at & 127 | 128 * (path >> at > 127) for at in range(0, path.bit_length(), 7))
    return coded and coded in (cluster.data(witness) / "chunks/map").read_bytes()
