"""Shares out the machine's cores among the jobs that run real clusters. It does no I/O.

The cores are split into lanes. A job is pinned to one lane and books a share of it, since most
clusters mostly wait. A job that needs a lane or more takes them whole.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import TypeVar

# With fewer cores, a server would not start the threads that it has on a real machine.
LANE_CORES = 4
# Shares are counted in these parts of a core, so that sums are exact.
PARTS = 100

T = TypeVar("T")


@dataclass(eq=False)
class Lane:
    cores: list[int]
    booked: int = 0

    @property
    def size(self) -> int:
        return len(self.cores) * PARTS

    @property
    def free(self) -> int:
        return self.size - self.booked


@dataclass(frozen=True)
class Booking:
    parts: dict[Lane, int]

    @property
    def cores(self) -> list[int]:
        return sorted(core for lane in self.parts for core in lane.cores)

    def release(self) -> None:
        for lane, parts in self.parts.items():
            lane.booked -= parts


class Lanes:
    def __init__(self, cores: Sequence[int]):
        count = max(1, len(cores) // LANE_CORES)
        ends = [len(cores) * n // count for n in range(count + 1)]
        self.lanes = [Lane(list(cores[ends[n] : ends[n + 1]])) for n in range(count)]

    def admit(self, queue: Sequence[tuple[T, float]]) -> Iterator[tuple[T, Booking]]:
        """Books what fits of these jobs, each with the cores that it wants, in their order.

        A job that does not fit keeps the emptiest lanes from later jobs, so it cannot starve.
        """
        open_lanes = list(self.lanes)
        for job, cores in queue:
            if not open_lanes:
                return
            count = min(len(self.lanes), max(1, round(cores / LANE_CORES)))
            lanes = sorted(open_lanes, key=lambda it: -it.free)[:count]
            is_whole, wanted = cores >= LANE_CORES, round(cores * PARTS)
            parts = {it: it.size if is_whole else min(wanted, it.size) for it in lanes}
            if len(lanes) == count and all(parts[it] <= it.free for it in lanes):
                for lane in lanes:
                    lane.booked += parts[lane]
                yield job, Booking(parts)
            else:
                open_lanes = [it for it in open_lanes if it not in lanes]
