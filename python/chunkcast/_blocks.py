"""The cache behind an open file's small reads."""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Callable

from fsspec.caching import BaseCache, register_cache

_MAX_BYTES = 16 << 20
_MAX_AHEAD_BYTES = 4 << 20
# It fetches ahead by one over this of what has been read in a row, which bounds the waste.
_STREAK_SHARE = 5


class Blocks(BaseCache):  # type: ignore[misc]
    """Keeps the blocks that were used last, and fetches more at once the longer a reader goes on.

    Only reads that miss count, so HDF5's returns to its index do not end a streak.
    """

    name = "chunkcast"

    def __init__(self, blocksize: int, fetcher: Callable[[int, int], bytes], size: int) -> None:
        super().__init__(blocksize, fetcher, size)
        self._blocks: OrderedDict[int, bytes] = OrderedDict()
        self._streak = range(0)

    def _fetch(self, start: int | None, stop: int | None) -> bytes:
        start, stop = start or 0, self.size if stop is None else min(stop, self.size)
        pieces = []
        while start < stop:
            number, within = divmod(start, self.blocksize)
            pieces.append(self._block(number)[within : within + stop - start])
            start += self.blocksize - within
        return b"".join(pieces)

    def _block(self, number: int) -> bytes:
        if number not in self._blocks:
            self._load(number)
        self._blocks.move_to_end(number)
        return self._blocks[number]

    def _load(self, first: int) -> None:
        # The streak goes on past blocks that are here already.
        goes_on = self._streak.stop <= first and all(
            it in self._blocks for it in range(self._streak.stop, first)
        )
        begin, size = self._streak.start if goes_on else first, self.blocksize
        count = 1 + min((first - begin) // _STREAK_SHARE, _MAX_AHEAD_BYTES // size)
        data = self.fetcher(first * size, (first + count) * size)
        self._streak = range(begin, first + count)
        while len(self._blocks) > max(_MAX_BYTES // size - count, 0):
            self._blocks.popitem(last=False)
        for number, at in enumerate(range(0, len(data), size), first):
            self._blocks[number] = data[at : at + size]


register_cache(Blocks, clobber=True)
