"""What the scripts about `archive`, `evict` and `tier` share."""

import contextlib
import json
import urllib.request

from cluster import Bug, within

ACCESS_KEY, SECRET = "beamline", "change-me-now"


def start(cluster, size=5):
    cluster.found(size)
    cluster.wait_until_healthy()


def store(cluster, files):
    for id, content in files.items():
        cluster.must("put", id, "-", input=content)


def evict(cluster, run, place):
    cluster.must("archive", run, place)
    cluster.must("evict", run, "--yes")


def stage(cluster, run):
    return json.loads(cluster.must("stage", run, "--json"))["stage"]


def wait_for_stage(cluster, run, wanted):
    if not within(60, lambda: stage(cluster, run) == wanted):
        raise Bug(f"{run} is {stage(cluster, run)}, and not {wanted}")


def damaged(cluster):
    """The runs and places that `status` names."""
    return [(it["run"], it["place"]) for it in cluster.status().get("damaged_archives", [])]


class Tier:
    """A `tier` that surveys ten times a second."""

    def __init__(self, cluster, *rules, number=0):
        name, self.address = f"tier{number or ''}", f"{cluster.ip(number)}:27020"
        policy = cluster.dir / f"{name}.toml"
        policy.write_text("\n[[rule]]\n".join(["every_s = 0.1", *rules]))
        command = cluster.command("tier", policy, "--metrics", self.address)
        self.process = cluster.spawn(name, command)

    def metric(self, name):
        """0 until it answers."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), opener.open(f"http://{self.address}/metrics") as page:
            lines = [it.split() for it in page.read().decode().splitlines()]
            return sum(float(it[1]) for it in lines if it[:1] == [f"chunkcast_tier_{name}"])
        return 0

    def kill(self):
        self.process.kill()
        self.process.wait()
