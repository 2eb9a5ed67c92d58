"""How many files of one upload may be on their way at once."""

from __future__ import annotations

import threading
import time
from collections.abc import Callable

from ._errors import Busy, NoSpace

# What is on its way must pass, at the rate so far, in this share of a timeout.
_SHARE_OF_TIMEOUT = 0.25
# A larger file has only so much of itself on its way.
_MAX_WEIGHT_BYTES = 128 << 20
# A smaller one costs as much as this.
_MIN_WEIGHT_BYTES = 4 << 10


class Pace:
    """Admits transfers by the rate of those before, since a timeout also runs in a queue.

    One is always admitted if none is open, so the slowest link that carries a file carries all.
    """

    def __init__(self, timeout: float) -> None:
        self._seconds, self._changed = timeout * _SHARE_OF_TIMEOUT, threading.Condition()
        self._open_bytes = self._begun = self._done_bytes = 0
        self._since: float | None = None

    def run(self, size: int, transfer: Callable[[], None]) -> None:
        """A transfer that was `Busy` beside others is made again, once the rate is known anew."""
        size = max(size, _MIN_WEIGHT_BYTES)
        weight = min(size, _MAX_WEIGHT_BYTES)
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._has_room(weight))
                since = self._since = self._since or time.monotonic()
                was_alone, self._begun = not self._open_bytes, self._begun + 1
                number, self._open_bytes = self._begun, self._open_bytes + weight
            try:
                transfer()
                with self._changed:
                    self._done_bytes += size if self._since == since else 0
                return
            except Busy as error:
                with self._changed:
                    if isinstance(error, NoSpace) or (was_alone and number == self._begun):
                        raise
                    self._done_bytes, self._since = 0, None
            finally:
                with self._changed:
                    self._open_bytes -= weight
                    self._changed.notify_all()

    def _has_room(self, weight: int) -> bool:
        if not (self._open_bytes and self._since):
            return not self._open_bytes
        elapsed = time.monotonic() - self._since
        return (self._open_bytes + weight) * elapsed <= self._done_bytes * self._seconds
