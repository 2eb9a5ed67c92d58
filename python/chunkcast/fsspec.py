"""A driver for fsspec, so that h5py, xarray, Zarr and Dask open `chunkcast://RUN/FILE`.

The storage options are the arguments of `Client`, or `client`. Needs the `fsspec` extra.
"""

from __future__ import annotations

import copy
import errno
import io
import os
import shutil
import warnings
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from datetime import datetime, timezone
from functools import partial
from pathlib import Path
from typing import Any

from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.implementations.local import LocalFileSystem
from fsspec.spec import AbstractBufferedFile, AbstractFileSystem, make_instance
from fsspec.utils import isfilelike, tokenize

from . import BadInput, Client, Denied, NotFound, Record, Retired
from . import _fsspec_guards as guards
from ._blocks import Blocks
from ._drafts import draft_of
from ._native import Connection, FileRanges
from ._new_files import Decodable, NewFile, NewTextFile, compressed
from ._one_hdf5_file import OneHdf5File
from ._sources import read_steadily
from ._storing import FIRST_TURN, is_zarr_metadata, turn_of
from ._transactions import Member, absent

__all__ = ["ChunkcastFileSystem"]

# Smaller reads go through a cache of such blocks. HDF5 makes many for each that brings pixels.
_BLOCK_BYTES = 64 << 10
# A larger read goes part by part, so that its bytes are in memory only once.
_MAX_RANGE_BYTES = 8 << 20
_COPY_BYTES = 4 << 20
# fsspec and local folders both take a path with one of these for another path.
_NOT_NAMES = frozenset(["", ".", ".."])
# The calls that store Zarr's metadata, by their targets.
_Late = dict[str, Callable[[], None]]


class ChunkcastFileSystem(AbstractFileSystem):  # type: ignore[misc]
    """Paths are IDs, and runs are folders. A file is written once, and never deleted by itself.

    Within `with fs.transaction:`, what is written through `fs`, or through a file system that the
    block opens, is a draft in a temporary folder, and may be rewritten or deleted. The drafts are
    stored if the block ends with no exception.
    """

    protocol = "chunkcast"
    # Clients share their connections anyway, and a cached one would miss a change of environment.
    cachable = False

    def __init__(
        self,
        cluster: str | os.PathLike[str] | None = None,
        *,
        client: Client | None = None,
        asynchronous: bool = False,  # Zarr passes it to every driver.
        **options: Any,
    ) -> None:
        super().__init__()
        original = client or Client(cluster, **options)
        # A copy's connection outlasts it, so the next file that is opened by its URL finds it.
        self.client = client or copy.copy(original)
        self.client._open()
        # Zarr makes it in a thread of its own, for the thread that called Zarr.
        self._member = Member(self.client, is_made_for_another_thread=asynchronous)

    # The storage options may leave the cluster to the environment, so only the client knows it.
    @property
    def _fs_token(self) -> str:
        return str(tokenize(self.client._settings.cluster, self.client._settings.key))

    def __reduce__(self) -> tuple[Any, ...]:
        options = {"client": self.client, "asynchronous": self.storage_options.get("asynchronous")}
        return make_instance, (type(self), (), options), self._member.home_of_drafts()

    def __setstate__(self, home_of_drafts: bytes) -> None:
        self._member.leave(home_of_drafts)

    def ls(self, path: str, detail: bool = True, *, strict: bool = False, **_: Any) -> list[Any]:
        path = self._strip_protocol(path)
        entries = list({(it["name"], it["type"]): it for it in self._within(path)}.values())
        if entries or not path:
            self._member.check_absent(path, (it["name"] for it in entries))
        else:
            entries = [self.info(path)]
        # The root has no marker. There, that entry stands for IDs that begin with a slash.
        entries = [it for it in entries if not path or it != _folder(path)]
        for odd in [it for it in entries if it["name"].rpartition("/")[2] in _NOT_NAMES]:
            id = odd["name"] + "/" * (odd["type"] == "directory")
            words = f"IDs such as {id!r} are not paths; use `Client.list` for them"
            if strict:
                raise BadInput(words)
            warnings.warn(words, RuntimeWarning, stacklevel=2)
            entries.remove(odd)
        return entries if detail else [entry["name"] for entry in entries]

    def find(
        self,
        path: str,
        maxdepth: int | None = None,
        withdirs: bool = False,
        detail: bool = False,
        *,
        strict: bool = True,
        **options: Any,
    ) -> Any:
        """It leaves retired runs out, and so raises `Retired` if a mirror would delete them."""
        found = super().find(path, maxdepth, withdirs, detail, strict=strict, **options)
        path = self._strip_protocol(path)
        if withdirs and path in self._strip_protocol(guards.mirrored_folders()):
            prefix = f"{path}/".lstrip("/")
            if run := self.client._open().first_retired_run(prefix):
                raise Retired(f"{run} is retired; `delete_missing` would delete its last copy")
        return found

    def glob(self, path: str, maxdepth: int | None = None, **options: Any) -> Any:
        return super().glob(path, maxdepth, **{"strict": False, **options})

    def info(self, path: str, **_: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        if not path:
            return _folder(path)
        try:
            if draft := self._member.open_draft(path):
                with draft:
                    return _draft(path, draft.seek(0, os.SEEK_END))
            return _file(self.client.locate(path))
        except (NotFound, FileNotFoundError, Denied):
            # A key for the prefix `path/` may list it, though not locate `path` itself. Any other
            # that was denied is denied the listing too.
            if next(self._within(path), None):
                return _folder(path)
        self._member.check_absent(path)
        raise absent(path)

    # fsspec's own take any error for absence, and a reader would then fill in for real data.
    def exists(self, path: str, **_: Any) -> bool:
        return self._type(path) is not None

    def isfile(self, path: str) -> bool:
        return self._type(path) == "file"

    def isdir(self, path: str) -> bool:
        return self._type(path) == "directory"

    def created(self, path: str) -> datetime:
        return datetime.fromtimestamp(self.info(path).get("mtime") or 0, timezone.utc)

    modified = created

    def cat_file(
        self, path: str, start: int | None = None, end: int | None = None, **_: Any
    ) -> bytes:
        path = self._strip_protocol(path)
        offset, length = self._range(path, start, end)
        if (drafted := self._read_draft(path, offset, length)) is not None:
            return drafted
        try:
            data = self.client.get(path, offset, length)
        except NotFound:
            self._member.check_absent(path)
            raise absent(path) from None
        self._member.note_read(path)
        return data

    def cat_ranges(
        self,
        paths: list[str],
        starts: Any,
        ends: Any,
        max_gap: int | None = None,
        on_error: str = "return",
        **_: Any,
    ) -> list[Any]:
        """All at once. Only an absent file's error is ever returned rather than raised."""
        paths = self._strip_protocol(paths)
        starts, ends = (
            it if hasattr(it, "__len__") else [it] * len(paths) for it in (starts, ends)
        )
        read: list[Any] = [None] * len(paths)
        stored: dict[int, tuple[int, int | None]] = {}
        for place, (path, start, end) in enumerate(zip(paths, starts, ends, strict=True)):
            with suppress(FileNotFoundError):
                wanted = self._range(path, start, end)
                read[place] = self._read_draft(path, *wanted)
                if read[place] is None:
                    stored[place] = wanted
        fetched = self.client.get_many([paths[place] for place in stored], stored.values())
        for place, data in zip(stored, fetched, strict=True):
            read[place] = data
        for path in (path for path, it in zip(paths, read, strict=True) if it is None):
            self._member.check_absent(path)
            if on_error == "raise":
                raise absent(path)
        return [absent(path) if it is None else it for path, it in zip(paths, read, strict=True)]

    def cat(self, path: Any, recursive: bool = False, on_error: str = "raise", **kw: Any) -> Any:
        paths = self.expand_path(path, recursive=recursive)
        if not isinstance(path, list) and paths == [self._strip_protocol(path)]:
            return self.cat_file(paths[0], **kw)
        read = self.cat_ranges(paths, kw.get("start"), kw.get("end"))
        files = dict(zip(paths, read, strict=True))
        for name in [name for name, it in files.items() if not isinstance(it, bytes)]:
            if on_error == "omit" or recursive and self.isdir(name):
                del files[name]
            elif on_error == "raise":
                raise files[name]
        return files

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: Any = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        """A file for writing is ours from the outside in, so that it sees how it is closed."""
        if mode[0] == "r" and "+" not in mode:
            return super().open(path, mode, block_size, cache_options, compression, **options)
        path = self._strip_protocol(path)
        text = {name: options[name] for name in ("encoding", "errors", "newline") & options.keys()}
        codec = get_compression(path, compression)
        file = self._open(path, mode, **options)
        try:
            if codec:
                file = compressed(file, codec, compr[codec])
            return file if "b" in mode else NewTextFile(file, **text)
        except BaseException:
            file.discard()
            raise

    def _open(
        self, path: str, mode: str = "rb", block_size: int | None = None, **options: Any
    ) -> Any:
        if mode != "rb":
            if not options.get("autocommit", True):
                raise NotImplementedError("to store files later, use `with fs.transaction:`")
            if not _NOT_NAMES.isdisjoint(path.split("/")):
                raise BadInput(f"{path!r} could not be listed: a name in it is empty, `.` or `..`")
            mode = mode.replace("t", "").replace("b", "") + "b"
            if mode[0] != "w" and path not in self._member.changes(path) and self.isfile(path):
                raise FileExistsError(errno.EEXIST, "a stored file never changes", path)
            codec = guards.outer_codec(path)
            target = self._member.create(path, mode)
            return NewFile(path, mode, Decodable(target, path, compr[codec]) if codec else target)
        if draft := self._member.open_draft(path):
            with draft:
                guards.refuse_a_caches_read(path)
                return _DraftFile(io.FileIO(os.dup(draft.fileno())), path)
        if "cache_type" not in options:
            options |= {"cache_type": Blocks.name, "cache_options": None}
        file = _StoredFile(self, path, mode, block_size or _BLOCK_BYTES, **options)
        if file.size == 0 and file.details["type"] != "file":
            raise FileNotFoundError(errno.ENOENT, "it is a folder, and no file", path)
        return file

    def pipe_file(self, path: str, value: Any, mode: str = "overwrite", **options: Any) -> None:
        """Zarr writes by this call, and writes an array's metadata before its chunks."""
        path = self._strip_protocol(path)
        if is_zarr_metadata(path) and not self._member.is_drafting() and not self.isfile(path):
            raise BadInput(
                f"{path} is NOT stored, since Zarr would show its array before the data; write "
                "it in `with client.staging(run) as folder:`, or `with fs.transaction:`"
            )
        super().pipe_file(path, value, mode=mode, **options)

    def put(
        self, lpath: Any, rpath: Any, recursive: bool = False, *more: Any, **options: Any
    ) -> None:
        """fsspec walks only the links that `lpath` names, and hands inner ones over like files."""
        guards.refuse_a_caches_upload(lpath)
        if isinstance(lpath, Iterator):
            lpath = list(lpath)
        if recursive and lpath and not isinstance(rpath, list):
            options["_roots"] = set(LocalFileSystem().expand_path(lpath))
        with _metadata_last() as late:
            super().put(lpath, rpath, recursive, *more, _late=late, **options)

    def copy(self, *arguments: Any, **options: Any) -> None:
        with _metadata_last() as late:
            super().copy(*arguments, _late=late, **options)

    def _put_linked_folder(self, link: Path, rpath: str, **options: Any) -> None:
        if link.resolve() in [it.resolve() for it in link.parents]:
            raise OSError(errno.ELOOP, "it links to a folder above it", str(link))
        for folder, folders, files in os.walk(link, onerror=_raise):
            for path in (Path(folder, name) for name in folders + files):
                self.put_file(str(path), f"{rpath}/{path.relative_to(link)}", _roots=(), **options)

    def put_file(
        self,
        lpath: str,
        rpath: str,
        callback: Any = DEFAULT_CALLBACK,
        mode: str = "overwrite",
        **options: Any,
    ) -> None:
        """Like `Client.upload`, it refuses a file that is still being written."""
        is_inner = lpath not in options.pop("_roots", [lpath])
        if os.path.isdir(lpath):
            if is_inner and os.path.islink(lpath):
                self._put_linked_folder(Path(lpath), rpath, mode=mode, **options)
            return
        if (late := options.pop("_late", None)) is not None and turn_of(rpath) != FIRST_TURN:
            late[rpath] = partial(self.put_file, lpath, rpath, mode=mode, **options)
            return
        mode = "xb" if mode == "create" else "wb"
        with (
            guards.warning_under_rsync(rpath),
            open(lpath, "rb") as source,
            self.open(rpath, mode, **options) as target,
        ):
            callback.set_size(os.fstat(source.fileno()).st_size)
            for data in read_steadily(source):
                callback.relative_update(target.write(data))

    def get_file(
        self,
        rpath: str,
        lpath: Any = None,
        callback: Any = DEFAULT_CALLBACK,
        outfile: Any = None,
        **options: Any,
    ) -> None:
        """Like `Client.download`, it gives a path all of the file, or leaves it alone."""
        if outfile is not None or isfilelike(lpath):
            super().get_file(rpath, lpath, callback, outfile, **options)
            return
        with guards.warning_under_rsync(rpath):
            self._download(rpath, Path(lpath), callback, options)

    def _download(self, rpath: str, local: Path, callback: Any, options: dict[str, Any]) -> None:
        info = self.info(rpath)
        if info["type"] == "directory":
            return local.mkdir(parents=True, exist_ok=True)
        local.parent.mkdir(parents=True, exist_ok=True)
        callback.set_size(info["size"])
        if "blake3" in info and guards.is_a_caches_fetch():
            with draft_of(local) as draft:
                self.client.download(info["name"], draft)
                guards.refuse_a_master(info["name"], draft)
        elif "blake3" in info and not options.get("compression"):
            self.client.download(info["name"], local)
        else:
            with (
                self.open(rpath, **options) as source,
                draft_of(local) as draft,
                draft.open("xb") as target,
            ):
                shutil.copyfileobj(source, target, _COPY_BYTES)
        callback.relative_update(info["size"])

    def cp_file(self, path1: str, path2: str, _late: _Late | None = None, **_: Any) -> None:
        if _late is not None and turn_of(path2) != FIRST_TURN and self.isfile(path1):
            _late[path2] = partial(self.cp_file, path1, path2)
        elif not self.isdir(path1):
            with self.open(path1, "rb") as source, self.open(path2, "wb") as target:
                shutil.copyfileobj(source, target, _COPY_BYTES)

    def rm_file(self, path: str) -> None:
        path = self._strip_protocol(path)
        if not self._member.remove_draft(path) and self.info(path)["type"] == "file":
            self._member.remove_stored(path, may_come_again=False)

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        """A transaction may remove a stored folder, if it then writes the same files again."""
        if isinstance(path, list):
            for one in path:
                self.rm(one, recursive, maxdepth)
        elif not recursive:
            super().rm(path, maxdepth=maxdepth)
        else:
            # A folder goes with its last file. Zarr takes `FileNotFoundError` for success.
            for name in self.find(path, maxdepth) or self.expand_path(path, True, maxdepth):
                self._member.remove_draft(name)
                if self.isfile(name):
                    self._member.remove_stored(name, may_come_again=True)

    @property
    def transaction(self) -> AbstractContextManager[None]:
        return self._member.transaction()

    def start_transaction(self) -> None:
        raise NotImplementedError("use a block `with fs.transaction:`")

    def _read_draft(self, path: str, offset: int, length: int | None) -> bytes | None:
        if not (draft := self._member.open_draft(path)):
            return None
        with draft:
            draft.seek(offset)
            return draft.read(-1 if length is None else length)

    def _type(self, path: str) -> str | None:
        try:
            return str(self.info(path)["type"])
        except FileNotFoundError:
            return None

    def _range(self, path: str, start: int | None, end: int | None) -> tuple[int, int | None]:
        start = start or 0
        if start < 0 or (end or 0) < 0:
            start, end, _ = slice(start, end).indices(self.size(path))
        return start, None if end is None else max(end - start, 0)

    def _within(self, path: str) -> Iterator[dict[str, Any]]:
        """The files and folders directly in a folder, and the folder itself if an ID marks it.

        A folder may come more than once.
        """
        prefix = f"{path}/" if path else ""
        self._member.check_knows_drafts()
        changes = self._member.changes(prefix)
        for name, size in changes.items():
            inner, slash, _ = name[len(prefix) :].partition("/")
            if size is not None:
                yield _folder(prefix + inner) if slash else _draft(name, size)
        after = None
        while True:
            page, after = self.client._open().page(prefix, after)
            last_given = ""
            for fields, _listed in page:
                inner, slash, _ = fields[0][len(prefix) :].partition("/")
                # S3's clients mark a folder with an empty chunk whose ID ends with its slash.
                if not (inner or slash or Record(*fields).size):
                    yield _folder(path)
                elif fields[0] not in changes:
                    last_given = fields[0]
                    yield _folder(prefix + inner) if slash else _file(Record(*fields))
            if after is None:
                return
            # An inner folder may hold millions. Parts and removed files do not show that it exists.
            inner, slash, _ = after[len(prefix) :].partition("/")
            past = f"{prefix}{inner}/\U0010ffff"
            if slash and last_given.startswith(past[:-1]) and len(past.encode()) <= 256:
                after = max(after, past)


class _DraftFile(io.BufferedReader):
    def __init__(self, raw: io.FileIO, path: str) -> None:
        super().__init__(raw)
        self._guard = OneHdf5File(path)

    def readinto(self, buffer: Any) -> int:
        self._guard.check_read(self, buffer)
        return super().readinto(buffer)


class _StoredFile(AbstractBufferedFile):  # type: ignore[misc]
    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._guard = OneHdf5File(self.path)
        # With the connection that it is of, since a fork brings another.
        self._ranges: tuple[Connection, FileRanges] | None = None

    def readinto(self, buffer: Any) -> int:
        self._guard.check_read(self, buffer)
        if memoryview(buffer).nbytes < self.blocksize or not self.readable():
            return int(super().readinto(buffer))
        count: int = self.fs.client.get_into(self.path, buffer, self.loc)
        self.loc += count
        return count

    def read(self, length: int | None = -1) -> bytes:
        length = self.size if length is None or length < 0 else length
        if length < self.blocksize or not self.readable():
            return bytes(super().read(length))
        data = self._fetch_range(self.loc, self.loc + length)
        self.loc += len(data)
        return data

    def _fetch_range(self, start: int, end: int) -> bytes:
        if end - start > _MAX_RANGE_BYTES or self.size <= self.blocksize:
            return bytes(self.fs.cat_file(self.path, start, end))
        connection = self.fs.client._open()
        if self._ranges is None or self._ranges[0] is not connection:
            self._ranges = connection, connection.ranges(self.path)
        self.fs._member.note_read(self.path)
        return self._ranges[1].read(start, end)


@contextmanager
def _metadata_last() -> Iterator[_Late]:
    """A copy that ends midway must not show an array without its chunks."""
    late: _Late = {}
    yield late
    for path in sorted(late, key=turn_of):
        late[path]()


def _file(record: Record) -> dict[str, Any]:
    details = {"size": record.size, "blake3": record.digest, "mtime": record.committed_at}
    return {"name": record.id, "type": "file", **details}


def _folder(path: str) -> dict[str, Any]:
    return {"name": path, "type": "directory", "size": 0}


def _draft(path: str, size: int) -> dict[str, Any]:
    return {"name": path, "type": "file", "size": size}


def _raise(error: OSError) -> None:
    raise error
