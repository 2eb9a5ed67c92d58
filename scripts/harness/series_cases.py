"""What the scripts about series share."""

import sys

import chunkcast

CONTROL = "--control" in sys.argv


def connect(cluster, size=6):
    """Founds the cluster, and returns a client of it."""
    cluster.found(size)
    cluster.wait_until_healthy()
    return chunkcast.Client(str(cluster.home / "cluster.toml"))


def frame(number, size, version=0):
    return (number.to_bytes(3, "little") + bytes([version])) * (size // 4)


def failures(writer):
    """Flushes, and returns the error of each frame that was handed back, by its number."""
    try:
        writer.flush()
    except chunkcast.WriteFailed as failed:
        return {it.number: it.error for it in failed.frames}
    return {}


def put_all(series, frames):
    """Puts (number, bytes) pairs through a new writer, and returns its `failures`."""
    writer = series.writer()
    for number, data in frames:
        writer.put(number, data)
    return failures(writer)
