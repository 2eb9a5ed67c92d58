"""Three servers that joined later are off during `recover`, and are in no cluster file."""

from cluster import Bug, Cluster, declaring, outcome, within
from operating import put_on, recover, replace_disks

VOTERS, STALE, ADDED = range(5), 5, (6, 7, 8)


def forget(cluster: Cluster, has_notes: bool) -> str:
    cluster.found(6)
    cluster.wait_until_healthy()
    cluster.kill(STALE)
    for _ in ADDED:
        cluster.add_server()
    within(30, lambda: sum(it["up"] for it in cluster.status().get("servers", [])) == 8)
    id = put_on(cluster, ADDED, b"first bytes")
    cluster.kill(*VOTERS, *ADDED)
    keys = cluster.home / "keys"
    for n in ADDED:
        (keys / f"server-{n}.key").unlink()
    if not has_notes:
        (keys / "issued.txt").unlink()
    cluster.start(STALE)
    replace_disks(cluster, VOTERS)
    recovered = cluster.cli("recover", "--yes", "--servers", 6, *declaring(VOTERS))
    read, written = cluster.cli("get", id), cluster.put(id, b"other bytes")
    if read.returncode == 3 or written.returncode == 0:
        raise Bug(
            f"{id} has three intact copies, but get gives {outcome(read)}, and a put of other "
            f"bytes {outcome(written)}"
        )
    recover(cluster, "--servers", 6, *declaring([*VOTERS, *ADDED]))
    return f"recover gave {outcome(recovered)}, and {id} was neither denied nor changed"
