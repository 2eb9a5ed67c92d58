"""How writers of several files settle a race before any of them stores a file. It does no I/O.

The log gives an ID one content. So each folder has a row of numbered hidden chunks, the *claims*,
and the writer that stores the next number is the only one to do so. A claim gives the digest of
each file that its writer is about to store, and repeats what the claim before it has not yet
stored. A claim never expires, since its writer may only be slow. Only the user can take it over.
"""

from __future__ import annotations

import json
import re
from collections.abc import Mapping
from typing import Protocol

from ._errors import Conflict, Malformed

_VERSION = 1
# Zarr 3 has a folder for each row of chunks. They all share their array's claims.
_CHUNK_KEY = re.compile(r"(?<=/)c(/[0-9]+)+$")


class Log(Protocol):
    """What the claims need of a cluster."""

    def read_claim(self, folder: str, number: int) -> bytes | None: ...

    def add_claim(self, folder: str, number: int, claim: bytes) -> bool:
        """Returns False if the number holds another claim."""

    def absent(self, ids: list[str]) -> list[str]: ...


def folder_of(id: str) -> str:
    """The prefix whose claims cover this ID."""
    name = _CHUNK_KEY.sub("c", id)
    return name[: name.rfind("/") + 1]


class Claim:
    """One writer's claim in one folder.

    Make those of all folders. Then compare the files with what is stored, since a claim forgets
    stored files. Then `take` each in the order of the folders, and only then store the files.
    """

    def __init__(
        self, log: Log, folder: str, wanted: Mapping[str, str | None], take_over: bool = False
    ) -> None:
        """`wanted` has the digest of each ID, or None for one that must not exist."""
        self._log, self._folder, self._wanted = log, folder, wanted
        self._number = self._count()
        last = self._read(self._number - 1) if self._number else {}
        kept = [id for id in last if not (take_over and id in wanted)]
        self._pending = {id: last[id] for id in log.absent(kept)}
        self._check()

    def take(self, new: list[str]) -> None:
        """Claims those of its files that are not stored yet, or raises `Conflict`."""
        own = {id: digest for id in new if (digest := self._wanted[id])}
        while not own.items() <= self._pending.items():
            files = {id[len(self._folder) :]: it for id, it in (self._pending | own).items()}
            claim = json.dumps({"claim": _VERSION, "files": files}, sort_keys=True).encode()
            if self._log.add_claim(self._folder, self._number, claim):
                return
            self._pending = self._read(self._number)
            self._number += 1
            self._check()

    def _check(self) -> None:
        for id, digest in self._pending.items():
            if self._wanted.get(id, digest) != digest:
                words = "if it has ended, use `upload_folder` with `take_over=True`"
                raise Conflict(f"conflict: another writer has claimed {id}; {words}", id)

    def _count(self) -> int:
        """The row has no gaps, so doubling and halving find its end."""
        low, high = 0, 1
        while self._log.read_claim(self._folder, high - 1) is not None:
            low, high = high, 2 * high
        while high - low > 1:
            middle = (low + high) // 2
            is_there = self._log.read_claim(self._folder, middle - 1) is not None
            low, high = (middle, high) if is_there else (low, middle)
        return low

    def _read(self, number: int) -> dict[str, str]:
        try:
            claim = json.loads(self._log.read_claim(self._folder, number) or b"")
            if claim["claim"] == _VERSION:
                return {self._folder + name: it for name, it in claim["files"].items()}
        except (ValueError, LookupError, TypeError, AttributeError):
            pass
        raise Malformed(f"claim {number} of the folder {self._folder!r} is of no known version")
