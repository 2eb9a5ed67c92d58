"""Three servers start on old folders with `--trust-disk`, while the other two are off."""

import shutil

from cluster import BINARY, UNSETTLED, Bug, Cluster, outcome, system, within
from operating import stop

OLD = range(3)


def trust_old_disks(cluster: Cluster, resumes: bool) -> str:
    cluster.found(5)
    cluster.wait_until_healthy()
    stop(cluster, *OLD)
    for n in OLD:
        system("cp", "-a", cluster.data(n), cluster.dir / f"backup-{n}")
    cluster.start(*OLD)
    cluster.wait_until_healthy()
    cluster.must("put", "run/0", "-", input=b"frame")
    stop(cluster)
    for n in OLD:
        shutil.rmtree(cluster.data(n))
        (cluster.dir / f"backup-{n}").rename(cluster.data(n))
        cluster.spawn(f"server-{n}", [BINARY, "server", cluster.config(n), "--trust-disk"])
    if resumes:
        within(20, lambda: cluster.status().get("leader"))
        cluster.cli("resume", "--yes")
    within(20, lambda: cluster.cli("get", "run/0").returncode not in UNSETTLED)
    read = cluster.cli("get", "run/0")
    if read.returncode == 3:
        raise Bug(f"run/0 was acknowledged, but get gives {outcome(read)}")
    return f"get gives {outcome(read)}"
