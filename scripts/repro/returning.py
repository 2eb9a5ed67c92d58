"""A series of which `recover --adopt` has given up one pack, while that pack's holders are off."""

import shutil
import time

import chunkcast

from cluster import Setup, declaring
from operating import recover

SIZE, FRAMES = 7, 12


def frame(n):
    return b"frame %04d" % n


def stage(c, adopt=True):
    c.found(SIZE)
    c.wait_until_healthy()
    with chunkcast.Client(c.home / "cluster.toml") as client:
        with chunkcast.Series.create(client, "run", shape=(10,), dtype="uint8").writer() as w:
            for n in range(FRAMES):
                w.put(n, frame(n))
                w.flush()
        listed = list(client.list("run/"))
        packs = [i for i in listed if ".pack" in i.id]
        keep = [set(i.holders) for i in listed if ".pack" not in i.id] + [set(packs[-1].holders)]
        apart = [it for it in packs if set(it.holders) not in keep]
        if not apart:
            raise Setup("no pack has holders of its own")
        pack = max(apart, key=lambda it: sorted(it.holders))
        number = next(n for n in range(FRAMES) if frame(n) in client.get(pack.id))
    away = [int(it.split(":")[1]) for it in pack.holders]
    time.sleep(2)
    c.kill(*range(SIZE))
    for n in range(SIZE):
        shutil.rmtree(c.data(n) / "voter", ignore_errors=True)
    c.start(*(n for n in range(SIZE) if n not in away))
    time.sleep(2)
    recover(
        c, "--timeout", 3, "--servers", SIZE, *declaring(away), *(["--adopt", ""] if adopt else [])
    )
    return number, away, lambda: c.cli("series", "get", "run", f"{number}-{number}", "--timeout", 4)


def confirmed(c, *a):
    return c.must(*a, *(["--yes"] if b"--yes" in c.cli(a[0], "-h").stdout else []))


def discard_everywhere(c):
    for n in range(SIZE):
        confirmed(c, "discard", f"server:{n}")
