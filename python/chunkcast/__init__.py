"""Write, read and follow detector frames in a chunkcast cluster.

    with chunkcast.Client("cluster.toml") as client:
        with client.writer() as writer:
            for index, frame in enumerate(frames):
                writer.put(f"run42/{index:06}", frame)
        first = client.get("run42/000000")

`chunkcast.hdf5` exports a run, `chunkcast.nxmx` exports a detector's series, and `chunkcast.array`
opens either as a Zarr array. They need the extras `hdf5`, `dectris` and `array`. With the extra
`fsspec`, files open as `chunkcast://RUN/FILE`.
"""

from ._client import Client, Follower
from ._errors import (
    BadInput,
    BufferFull,
    Busy,
    Closed,
    Conflict,
    CursorTooOld,
    Denied,
    Error,
    Malformed,
    MissingFrames,
    NoMajority,
    NoSpace,
    NotFound,
    OverQuota,
    Retired,
    Sealed,
    Transient,
    Unavailable,
    WriteFailed,
)
from ._native import __version__
from ._series import Frame, Series, SeriesFollower, SeriesWriter
from ._values import Commit, FailedFrame, Group, Placement, Progress, Record, Run, Status
from ._worker import Delivery, Worker
from ._writer import Writer

__all__ = [
    "BadInput",
    "BufferFull",
    "Busy",
    "Client",
    "Closed",
    "Commit",
    "Conflict",
    "CursorTooOld",
    "Delivery",
    "Denied",
    "Error",
    "FailedFrame",
    "Follower",
    "Frame",
    "Group",
    "Malformed",
    "MissingFrames",
    "NoMajority",
    "NoSpace",
    "NotFound",
    "OverQuota",
    "Placement",
    "Progress",
    "Record",
    "Retired",
    "Run",
    "Sealed",
    "Series",
    "SeriesFollower",
    "SeriesWriter",
    "Status",
    "Transient",
    "Unavailable",
    "Worker",
    "WriteFailed",
    "Writer",
    "__version__",
]
