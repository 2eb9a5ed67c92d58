"""Losing every copy of an S3 object's manifest, and putting its bytes again."""

import os
import time

import chunkcast

from cluster import Bug, Setup, outcome
from early_and_late import EARLY, LATE, destroy, found
from s3_gateway import Gateway


def lose_and_put(cluster, upload):
    found(cluster)
    cluster.kill(*LATE)
    s3 = Gateway(cluster).client(attempts=3)
    client = chunkcast.Client(cluster.home / "cluster.toml")
    # The voters have room for small chunks, so it takes some tries to get the right holders.
    for number in range(300):
        content, name = os.urandom(2500), f"run/{number}/scan.h5"
        upload(s3, {"Bucket": "run", "Key": name.removeprefix("run/")}, content)
        if set(client.locate(name).holders) == {f"server:{it}" for it in EARLY}:
            break
    else:
        raise Setup("no manifest had only the early servers for holders")
    cluster.start(*LATE)
    destroy(cluster, EARLY)
    time.sleep(5)
    put = cluster.put(name, content, timeout=10)
    if put.returncode or cluster.cli("get", name).stdout != content:
        raise Bug(f"put of the same bytes ends with {outcome(put)}")
    return "put mends the file"
