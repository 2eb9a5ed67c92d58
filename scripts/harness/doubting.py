"""Losing chosen chunks in a recovery, for the cases.

Of seven servers, three are declared lost. They are a majority of the voters, so they can commit
alone.
"""

import contextlib
import os
import shutil

from cluster import MIB, UNAVAILABLE, Bug, Setup, declaring, outcome, within
from operating import recover, stop, wait_until_serving

LOST, KEPT = (0, 1, 2), (3, 4, 5, 6)
NOT_FOUND, SEALED = 3, 10


def start(cluster):
    cluster.found(len(LOST + KEPT))
    cluster.wait_until_healthy()


@contextlib.contextmanager
def without(cluster, servers):
    stop(cluster, *servers)
    yield
    cluster.start(*servers)
    cluster.wait_until_healthy()


def on_lost_servers(cluster):
    """Every copy of what is written within lies on the servers that will be lost."""
    return without(cluster, KEPT)


def on_kept_servers(cluster):
    """All that is written within lies on servers of both kinds, so either can read it alone."""
    return without(cluster, LOST[2:] + KEPT[2:])


def part_only_on(cluster, servers, folder):
    """Returns a part that only these servers hold. Files in `folder` that begin so share it."""
    part = os.urandom(8 * MIB)
    with without(cluster, [n for n in range(cluster.size) if n not in servers]):
        cluster.must("put", f"{folder}/first", "-", input=part + bytes(57 * MIB))
    return part


def lose_every_log(cluster, then_start):
    stop(cluster)
    for n in range(cluster.size):
        shutil.rmtree(cluster.data(n) / "voter", ignore_errors=True)
    cluster.start(*then_start)
    wait_until_serving(cluster, then_start)


def lose(cluster, *options):
    """Recovers with no table, and with the lost servers off."""
    lose_every_log(cluster, KEPT)
    return recover(cluster, *declaring(LOST), "--timeout", 3, *options)


def wait_for_health(cluster, health):
    if not within(60, lambda: cluster.status().get("health") == health):
        raise Bug(f"status says {cluster.status().get('health')}, and not {health}")


def expect(cluster, code, *arguments, input=b""):
    """Raises `Bug` unless the command ends with this exit code."""
    done = cluster.cli(*arguments, input=input)
    if done.returncode != code:
        raise Bug(f"`{' '.join(map(str, arguments))}` gives {outcome(done)}, and not exit {code}")
    return done


def expect_doubt(cluster, *arguments, input=b""):
    done = expect(cluster, UNAVAILABLE, *arguments, input=input)
    if b"--adopt" not in done.stderr:
        raise Bug(f"`{' '.join(map(str, arguments))}` names no remedy: {outcome(done)}")


def expect_bytes(cluster, id, content):
    if (read := expect(cluster, 0, "get", id).stdout) != content:
        raise Bug(f"{id} reads as {read}, and not as {content}")


def frame(number):
    return b"frame %04d" % number


def put_frame(cluster, number, content=None):
    """Into the series `run`, as a pack of its own."""
    (path := cluster.dir / "frame").write_bytes(content or frame(number))
    return cluster.cli("series", "put", "run", number, path)


def get_frame(cluster, number):
    return cluster.cli("series", "get", "run", f"{number}-{number}")


def write_series(cluster, count, lost):
    """The series `run`, whose frames with the numbers in `lost` will be lost."""
    with on_kept_servers(cluster):
        cluster.must("series", "create", "run", "--shape", len(frame(0)), "--dtype", "uint8")
    for number in range(count):
        with (on_lost_servers if number in lost else on_kept_servers)(cluster):
            if not within(60, lambda number=number: put_frame(cluster, number).returncode == 0):
                raise Setup(f"frame {number} was not stored")
