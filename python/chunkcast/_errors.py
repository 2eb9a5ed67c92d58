"""One exception for each error. Details are kept in `args`, so that they survive pickling."""

from __future__ import annotations

from typing import TYPE_CHECKING, cast

if TYPE_CHECKING:
    from ._values import FailedFrame


class Error(Exception):
    """The base of every exception of this package."""

    def __str__(self) -> str:
        return str(self.args[0]) if self.args else ""


class BadInput(Error, ValueError):
    """An ID, a chunk, a cluster file or an argument that can never work."""


class NotFound(Error, LookupError):
    """No chunk has this ID, on the word of a current majority of the voters."""


class Conflict(Error):
    """The ID already holds other bytes."""


class Retired(Error):
    """The ID's run was retired, and its IDs are never used again."""


class Sealed(Error):
    """The ID is new, and its run was closed to new IDs."""


class OverQuota(Error):
    """The ID is new, and its bytes would exceed a quota. Nothing was stored under it."""


class Malformed(Error):
    """A chunk has a name that belongs to a series, but something else has written it."""


class Denied(Error):
    """The key is unreadable, revoked, expired or of another cluster, or lacks the right."""


class Closed(Error):
    """The client or writer was closed, or a writer or follower was made before a fork."""


class Transient(Error):
    """The same call may succeed later. A write may still take effect; repeating it settles it."""


class Unavailable(Transient):
    """The servers that are needed did not answer. It never means that a chunk does not exist."""


class NoMajority(Transient):
    """Too few voters are in reach."""


class Busy(Transient):
    """The cluster, or the link to it, has more than it can take."""


class NoSpace(Busy):
    """The servers' disks are full or have failed."""


class BufferFull(Error):
    """A writer had no room for the frame, and did not take it."""


class CursorTooOld(Error):
    """Never raised, since cursors do not expire. Programs that catch it need no change."""

    @property
    def oldest(self) -> int:
        """The oldest cursor that can be followed from."""
        return cast(int, self.args[1])


class WriteFailed(Error):
    """A writer gave up on some frames.

    `frames` has them, with their bytes, and the writer no longer does. It lacks those that another
    thread was handed, so it may be empty.
    """

    def __init__(self, words: str, frames: list[FailedFrame]) -> None:
        super().__init__(words, frames)
        # Not a property, in which Ctrl-C could fall before the caller has them.
        self.frames = frames


class MissingFrames(Error):
    """A run that was to be exported has gaps."""

    @property
    def gaps(self) -> list[range]:
        """The indices that have no frame."""
        return cast("list[range]", self.args[1])
