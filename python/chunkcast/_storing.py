"""Storing local files as one whole, for stagings and transactions."""

from __future__ import annotations

import hashlib
import json
import threading
import warnings
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from ._claims import Claim, folder_of
from ._errors import BadInput, Closed, Conflict, NotFound, Retired
from ._native import claim_id
from ._pace import Pace

if TYPE_CHECKING:
    from ._client import Client

_READ_BYTES = 4 << 20
_THREADS = 32
# Each file of several parts takes up to 150 MB on its way.
_THREADS_FOR_LARGE_FILES, _LARGE_BYTES = 4, 8 << 20
_FIRST_TURN = float("-inf")
_ZARR_METADATA = ("zarr.json", ".zarray", ".zgroup", ".zattrs", ".zmetadata")
_Item = TypeVar("_Item")
# Within `in_threads`, `errors` has those of all its threads.
_team = threading.local()


@dataclass(eq=False)
class LocalFile:
    """A finished file, with the client whose key is to store it."""

    client: Client
    id: str
    path: Path
    digest: str = ""
    size: int = 0
    is_stored: bool = False
    # It is shared with the files that go the same way.
    pace: Pace = field(init=False)

    def measure(self) -> None:
        self.client._open().create(self.id, None)  # It refuses a bad name.
        digest, self.size = hashlib.sha256(), 0
        for data in self._pieces():
            digest.update(data)
            self.size += len(data)
        self.digest = digest.hexdigest()

    def compare(self) -> None:
        """Raises if its name holds other bytes."""
        with suppress(NotFound):
            self.client.locate(self.id)
            self.pace.run(self.size, self._read_back)

    def store(self) -> None:
        self.pace.run(self.size, self._send)

    def makes_an_array(self) -> bool:
        name = self.id.rpartition("/")[2]
        if name == "zarr.json":
            with suppress(ValueError, KeyError, TypeError):
                return bool(json.loads(b"".join(self._pieces()))["node_type"] == "array")
        return name == ".zarray"

    def _read_back(self) -> None:
        _check_the_team()
        digest = hashlib.sha256()
        for data in _until_an_error(self.client.stream(self.id)):
            digest.update(data)
        if digest.hexdigest() != self.digest:
            raise _taken(self.id)
        self.is_stored = True

    def _send(self) -> None:
        _check_the_team()
        writer, digest = self.client._open().create(self.id, None), hashlib.sha256()
        for data in self._pieces():
            digest.update(data)
            writer.write(data)
        if digest.hexdigest() != self.digest:
            raise BadInput(f"{self.path} changed while it was being stored")
        try:
            writer.finish()
        except Conflict as error:
            raise _taken(self.id) from error

    def _pieces(self) -> Iterator[bytes]:
        with self.path.open("rb") as file:
            yield from _until_an_error(iter(lambda: file.read(_READ_BYTES), b""))


class CopiedFile(LocalFile):
    """Its path is the ID of a stored file."""

    def _pieces(self) -> Iterator[bytes]:
        return _until_an_error(self.client.stream(str(self.path)))


def store_together(
    files: list[LocalFile],
    empty: Collection[tuple[Client, str]] = (),
    check_sources: Callable[[], None] = lambda: None,
    *,
    take_over: bool = False,
) -> None:
    """Stores all the files, or raises. A `Conflict` has the ID as its second argument.

    The names in `empty` must hold nothing. `check_sources` raises if the files are not finished.
    """
    in_threads(LocalFile.measure, files)
    check_sources()
    arrays = _arrays(files)
    claims = _claims(files, arrays, empty, take_over)
    _transfer(LocalFile.compare, files)
    in_threads(lambda name: _check_empty(*name), empty)
    in_threads(lambda metadata: _check_is_one_value(metadata, arrays[metadata]), arrays)
    turns: dict[float, list[LocalFile]] = {}
    for file in files:
        if not file.is_stored:
            turns.setdefault(turn_of(file.id), []).append(file)
    with ExitStack() as holding:
        # In one order, so that of two rivals one gets all its claims.
        for folder in sorted(claims):
            claim, own = claims[folder]
            # The claim begins the folder's run, whose files may follow hours later.
            if hold := own[0].client._open().hold_around(f"{folder}_"):
                holding.callback(hold.release)
            claim.take([it.id for it in own if not it.is_stored])
        for turn in sorted(turns):
            _transfer(LocalFile.store, turns[turn])


def turn_of(id: str) -> float:
    """Zarr takes an absent chunk for one of fill values, so what names chunks goes after them."""
    # Zarr 2 takes absent attributes for none.
    is_late = is_zarr_metadata(id) and not id.endswith("/.zattrs")
    return -id.count("/") if is_late else _FIRST_TURN


def report_dropped(what: str, error: BaseException) -> None:
    """Tells of a block that an exception has ended, if nobody may see that exception."""
    if isinstance(error, GeneratorExit):
        raise BadInput(f"{what} was open in a generator that was closed, and so is NOT stored")
    if not isinstance(error, Exception):
        words = f"{what} was ended by {type(error).__name__}, and so is NOT stored"
        warnings.warn(words, RuntimeWarning, stacklevel=4)


def _transfer(work: Callable[[LocalFile], None], files: list[LocalFile]) -> None:
    pace = Pace(min((it.client._timeout for it in files), default=0))
    for file in files:
        file.pace = pace
    in_threads(work, [it for it in files if it.size <= _LARGE_BYTES])
    # The first may go alone.
    if large := sorted((it for it in files if it.size > _LARGE_BYTES), key=lambda it: it.size):
        in_threads(work, large, _THREADS_FOR_LARGE_FILES)


def is_zarr_metadata(id: str) -> bool:
    return id.rpartition("/")[2] in _ZARR_METADATA


def _arrays(files: list[LocalFile]) -> dict[LocalFile, list[LocalFile]]:
    """The metadata of each Zarr array, with all the array's files."""
    roots = {folder_of(it.id): it for it in files if it.makes_an_array()}
    arrays: dict[LocalFile, list[LocalFile]] = {it: [] for it in roots.values()}
    for file in files:
        for end in (place + 1 for place, letter in enumerate(file.id) if letter == "/"):
            if metadata := roots.get(file.id[:end]):
                arrays[metadata].append(file)
    return arrays


def _claims(
    files: list[LocalFile],
    arrays: dict[LocalFile, list[LocalFile]],
    empty: Collection[tuple[Client, str]],
    take_over: bool,
) -> dict[str, tuple[Claim, list[LocalFile]]]:
    own: dict[str, list[LocalFile]] = {}
    wanted: dict[str, dict[str, str | None]] = {}
    for _, id in empty:
        wanted.setdefault(folder_of(id), {})[id] = None
    for file in files:
        digest = file.digest
        if file in arrays:
            # Two arrays can differ only in which chunks they lack, so this stands for them all.
            digests = json.dumps({it.id: it.digest for it in arrays[file]}, sort_keys=True)
            digest = hashlib.sha256(digests.encode()).hexdigest()
        own.setdefault(folder := folder_of(file.id), []).append(file)
        wanted.setdefault(folder, {})[file.id] = digest
    claims: dict[str, tuple[Claim, list[LocalFile]]] = {}

    def begin(folder: str) -> None:
        log = _Log(own[folder][0].client)
        claims[folder] = Claim(log, folder, wanted[folder], take_over), own[folder]

    in_threads(begin, own)
    return claims


class _Log:
    def __init__(self, client: Client) -> None:
        self._client = client

    def read_claim(self, folder: str, number: int) -> bytes | None:
        return self._client.get_many([claim_id(folder, number)])[0]

    def add_claim(self, folder: str, number: int, claim: bytes) -> bool:
        try:
            self._client._open().put_claim(folder, number, claim)
        except Conflict:
            return False
        return True

    def absent(self, ids: list[str]) -> list[str]:
        absent = []

        def look_up(id: str) -> None:
            try:
                # A file with no run is retired by itself.
                with suppress(Retired):
                    self._client.locate(id)
            except NotFound:
                absent.append(id)

        in_threads(look_up, ids)
        return absent


def _check_empty(client: Client, id: str) -> None:
    with suppress(NotFound):
        raise _taken(client.locate(id).id)


def _check_is_one_value(metadata: LocalFile, files: list[LocalFile]) -> None:
    """A stored chunk that the array lacks would show in it, and a new one in a stored array."""
    own = {it.id for it in files}
    for record in metadata.client.list(folder_of(metadata.id)):
        if record.id not in own and not record.id.endswith("/"):
            raise Conflict(f"conflict: {record.id} is stored, and is of another array", record.id)
    for file in files if metadata.is_stored else ():
        # A writer of the same array may have ended since the first look.
        if not file.is_stored:
            file.compare()
        if not file.is_stored:
            raise Conflict(f"conflict: an array is stored that lacks {file.id}", file.id)


def _taken(id: str) -> Conflict:
    return Conflict(f"conflict: {id} holds other bytes, and a stored file never changes", id)


def _until_an_error(pieces: Iterable[bytes]) -> Iterator[bytes]:
    """A file may take hours, and neither Ctrl-C nor another file's error should wait for that."""
    for data in pieces:
        _check_the_team()
        yield data


def _check_the_team() -> None:
    if getattr(_team, "errors", None):
        raise Closed("the upload has failed")


def in_threads(work: Callable[[_Item], None], items: Iterable[_Item], most: int = 0) -> None:
    """Stops at the first error. A `ThreadPoolExecutor` takes no work once the exit has begun."""
    waiting, errors, helpers = list(items)[::-1], list[BaseException](), []

    def work_off() -> None:
        outer, _team.errors = getattr(_team, "errors", None), errors
        try:
            while not errors:
                try:
                    item = waiting.pop()
                except IndexError:
                    return
                work(item)
        except BaseException as error:
            errors.append(error)
        finally:
            _team.errors = outer

    try:
        # An exit handler may be unable to start threads.
        with suppress(RuntimeError):
            for _ in waiting[1 : most or _THREADS]:
                (helper := threading.Thread(target=work_off)).start()
                helpers.append(helper)
        work_off()
        for helper in helpers:
            helper.join()
    except BaseException as error:
        errors.append(error)
        for helper in helpers:
            helper.join()
    if errors:
        # Ctrl-C goes before any failure.
        raise min(errors, key=lambda error: isinstance(error, Exception))
