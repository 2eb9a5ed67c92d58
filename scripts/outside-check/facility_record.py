"""What the users of series, ranges, groups, limited keys and archives sent and got.

Each process writes `uses-NAME.jsonl` in the record's folder, a line at a time, so that one that is
killed loses none. A write is noted twice: as an `offer` before it, and as a `put` with its answer.
"""

import json
import random
import zlib
from pathlib import Path
from typing import Any, NamedTuple

NOISE = random.Random(0).randbytes(5 << 20)


class Use(NamedTuple):
    """One call. Its `item` is the rest of an ID in the `run`, or a frame's `NUMBER.MODULE`."""

    op: str
    run: str
    item: str
    start: float
    end: float
    answer: str = "ok"
    content: str = ""
    detail: Any = None
    client: str = ""


class Notebook:
    """One process's part of the record. Threads may share it."""

    def __init__(self, folder: Path, name: str) -> None:
        self.name = name
        self.file = open(folder / f"uses-{name}.jsonl", "ab", buffering=0)

    def note(self, *uses: Use) -> None:
        lines = (json.dumps(use._replace(client=self.name)) + "\n" for use in uses)
        self.file.write("".join(lines).encode())


def read_uses(folder: Path) -> list[Use]:
    texts = (path.read_text() for path in sorted(folder.glob("uses-*.jsonl")))
    return [Use(*json.loads(line)) for text in texts for line in text.split("\n")[:-1]]


def content(run: str, item: str, variant: int, size: int) -> bytes:
    """The bytes of an item. Variant 0 is its own writer's, and any other a rival's."""
    name = f"{variant}#{run}/{item}#".encode()
    at = zlib.crc32(name) % (1 << 20)
    return (name + NOISE[at : at + size])[:size]
