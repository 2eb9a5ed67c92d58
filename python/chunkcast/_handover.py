"""Handing what a native call has consumed to the caller, wherever a signal's handler raises."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, TypeVar

_Result = TypeVar("_Result")


class Handover:
    """Keeps the items that were taken from a follower or stream, but did not reach the caller.

    Python runs handlers as a function begins, as a loop turns and as a compiled function returns.
    A returned item could be lost at each, so the native call adds it to a list that we hold.
    """

    def __init__(self) -> None:
        self.kept: list[Any] = []

    def take(
        self,
        fill: Callable[[list[Any]], object],
        dress: Callable[[list[Any]], _Result],
        most: int = 1,
    ) -> _Result | None:
        """Dresses at most so many kept items, or else those that `fill` adds, if there are any."""
        # With no call in this line, no other thread can come between its halves.
        taken, self.kept[:most] = self.kept[:most], []
        try:
            if not taken:
                fill(taken)
            return dress(taken) if taken else None
        except BaseException:
            self.kept[:0] = taken
            raise
