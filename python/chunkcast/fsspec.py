"""A driver for fsspec, so that h5py, xarray, Zarr and Dask open `chunkcast://RUN/FILE`.

The storage options are the arguments of `Client`, or `client`. Needs the `fsspec` extra.
"""

from __future__ import annotations

import copy
import errno
import glob
import io
import os
import shutil
import sys
import warnings
from collections.abc import Iterator
from contextlib import AbstractContextManager, suppress
from datetime import datetime, timezone
from pathlib import Path
from typing import Any
from zipfile import BadZipFile

from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.implementations import cached
from fsspec.spec import AbstractBufferedFile, AbstractFileSystem, make_instance
from fsspec.utils import isfilelike, tokenize

from . import BadInput, Client, Denied, NotFound, Record, Retired
from . import _fsspec_guards as guards
from ._blocks import Blocks
from ._copies import Pairs, copy_together, local_files, put_together
from ._drafts import draft_of
from ._native import Connection, FileRanges
from ._new_files import Decodable, NewFile, NewTextFile, compressed
from ._one_hdf5_file import OneHdf5File, refuse_a_master
from ._sources import read_steadily
from ._storing import is_zarr_metadata, turn_of
from ._transactions import Member, absent

__all__ = ["ChunkcastFileSystem"]

# Smaller reads go through a cache of such blocks. HDF5 makes many for each that brings pixels.
_BLOCK_BYTES = 64 << 10
# A larger read goes part by part, so that its bytes are in memory only once.
_MAX_RANGE_BYTES = 8 << 20
_COPY_BYTES = 4 << 20
# fsspec and local folders both take a path with one of these for another path.
_NOT_NAMES = frozenset(["", ".", ".."])


class _Kind(type(AbstractFileSystem)):  # type: ignore[misc]
    def __call__(cls, *arguments: Any, **options: Any) -> Any:
        backend = guards.compared_backend()
        return backend if type(backend) is cls else super().__call__(*arguments, **options)


class ChunkcastFileSystem(AbstractFileSystem, metaclass=_Kind):  # type: ignore[misc]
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
        asynchronous: bool = False,  # Zarr up to 3.1 passes it to every driver.
        **options: Any,
    ) -> None:
        super().__init__()
        original = client or Client(cluster, **options)
        # A copy's connection outlasts it, so the next file that is opened by its URL finds it.
        self.client = client or copy.copy(original)
        self.client._open()
        self._member = Member(self.client, is_made_for_another_thread=asynchronous)
        if not self._member.is_in_a_block():
            guards.refuse_dasks_appends()

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        """It is all that a cache asks of its driver before it opens a file of its own."""
        if sys._getframe(1).f_globals is vars(cached):
            guards.refuse_a_caches_opening()
        return super()._strip_protocol(path)

    # The storage options may leave the cluster to the environment, so only the client knows it.
    @property
    def _fs_token(self) -> str:
        return str(tokenize(self.client._settings.cluster, self.client._settings.key))

    def __reduce__(self) -> tuple[Any, ...]:
        options = {"client": self.client, "asynchronous": self.storage_options.get("asynchronous")}
        return make_instance, (type(self), (), options), self._member.pickled()

    def __setstate__(self, state: tuple[bytes | None, set[str]]) -> None:
        self._member.leave(*state)

    def get_mapper(self, *arguments: Any, **options: Any) -> Any:
        """One that a block makes shares its fate, like the file system of a URL."""
        owner = type(self)(client=self.client) if self._member.is_in_a_block() else self
        return AbstractFileSystem.get_mapper(owner, *arguments, **options)

    @guards.asked_by_caches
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

    def expand_path(
        self, path: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any
    ) -> list[str]:
        """A name with `*`, `?` or `[` is a pattern only if no file or folder has that name."""
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        found: set[str] = set()
        for one in self._strip_protocol([path] if isinstance(path, str | os.PathLike) else [*path]):
            names, depth = [one], maxdepth
            if self._is_pattern(one):
                names, depth = self.glob(one, maxdepth), maxdepth and maxdepth - 1
            for name in names:
                if recursive and depth != 0:
                    found.update(self.find(name, depth, withdirs=True))
                else:
                    found.add(name)
        if not found:
            raise FileNotFoundError(path)
        return sorted(it for it in found if options.get("withdirs", True) or self.isfile(it))

    def _is_pattern(self, path: str) -> bool:
        while path and not glob.has_magic(path.rpartition("/")[2]):
            path = path.rpartition("/")[0]
        return bool(path) and not self.exists(path)

    @guards.asked_by_caches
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
            return self.client.get(path, offset, length)
        except NotFound:
            self._member.check_unreadable(path)
            raise absent(path) from None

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
            self._member.check_unreadable(path)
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
            file = super().open(path, mode, block_size, cache_options, compression, **options)
            codec = get_compression(path, compression) or guards.outer_codec(path, is_new=False)
            if codec and "b" in mode and "h5py" in sys.modules:
                with self._open(self._strip_protocol(path)) as packed, suppress(BadZipFile):
                    refuse_a_master(path, compr[codec](packed, mode="r"), "a codec", is_slow=True)
            return file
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
            self._check_new(path)
            mode = mode.replace("t", "").replace("b", "") + "b"
            if mode[0] != "w" and path not in self._member.changes(path) and self.isfile(path):
                raise FileExistsError(errno.EEXIST, "a stored file never changes", path)
            if is_zarr_metadata(path) and not self._member.is_drafting() and not self.isfile(path):
                raise BadInput(
                    f"{path} is NOT stored, since Zarr would show its array before the data; write "
                    "it in `with client.staging(run) as folder:`, or `with fs.transaction:`"
                )
            codec = guards.outer_codec(path, is_new=True)
            target = self._member.create(path, mode)
            return NewFile(path, mode, Decodable(target, path, compr[codec]) if codec else target)
        if draft := self._member.open_draft(path):
            with draft:
                guards.refuse_a_caches_read(path, is_draft=True)
                return _DraftFile(io.FileIO(os.dup(draft.fileno())), path)
        guards.refuse_a_caches_read(path, is_draft=False)
        # fsspec's "mmap" gives zeros for a block whose fetch has failed.
        if options.get("cache_type", "mmap") == "mmap":
            options |= {"cache_type": Blocks.name, "cache_options": None}
        file = _StoredFile(self, path, mode, block_size or _BLOCK_BYTES, **options)
        if file.size == 0 and file.details["type"] != "file":
            raise FileNotFoundError(errno.ENOENT, "it is a folder, and no file", path)
        return file

    def _check_new(self, path: str) -> None:
        guards.refuse_a_caches_opening()
        guards.refuse_a_wrappers_write(path)
        if not _NOT_NAMES.isdisjoint(path.split("/")):
            raise BadInput(f"{path!r} could not be listed: a name in it is empty, `.` or `..`")

    def put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """Files with Zarr's metadata among them are stored like a staging."""
        lpath, pairs = list(lpath) if isinstance(lpath, Iterator) else lpath, Pairs()
        guards.refuse_a_caches_upload(lpath)
        super().put(lpath, rpath, recursive, maxdepth=maxdepth, _pairs=pairs)
        files = local_files(pairs, lpath, recursive and not isinstance(rpath, list), maxdepth)
        self._refuse_an_array_in_itself(lpath, rpath, files)
        callback.set_size(len(files))
        if self._must_go_together(files, options):
            put_together(self.client, files)
            callback.relative_update(len(files))
            return
        for source, target in callback.wrap(_metadata_last(files)):
            with callback.branched(source, target) as child:
                self.put_file(source, target, callback=child, **options)

    def copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        on_error: str | None = None,
        **_: Any,
    ) -> None:
        """Files with Zarr's metadata among them are stored like a staging."""
        pairs, files = Pairs(), Pairs()
        super().copy(path1, path2, recursive, maxdepth, _pairs=pairs)
        for source, target in pairs:
            if (kind := self._type(source)) == "file":
                files.append((self._strip_protocol(source), target))
            elif not kind and (on_error or ("ignore" if recursive else "raise")) == "raise":
                raise absent(source)
        self._refuse_an_array_in_itself(path1, path2, files)
        if self._must_go_together(files, {}):
            return copy_together(self.client, files)
        for source, target in _metadata_last(files):
            self.cp_file(source, target)

    def _refuse_an_array_in_itself(self, source: Any, target: Any, files: Pairs) -> None:
        """fsspec puts a folder into a target that exists, even if a first try has made that."""
        if not all(isinstance(it, str | os.PathLike) for it in (source, target)):
            return
        source, target = os.fspath(source), os.fspath(target)
        if target.endswith("/") or not any(is_zarr_metadata(it) for _, it in files):
            return
        folder = self._strip_protocol(target)
        inner = f"{folder}/{os.path.basename(source)}/"
        if all(it.startswith(inner) for _, it in files) and self.isdir(folder):
            own = {f"{folder}/{it[len(inner) :].partition('/')[0]}" for _, it in files}
            if all(it["name"] in own for it in self._within(folder)):
                raise BadInput(
                    f"{folder} has files of this array, which would now go to {inner}; "
                    "end both paths with a slash to repeat the call"
                )

    def _must_go_together(self, files: Pairs, options: dict[str, Any]) -> bool:
        if not any(is_zarr_metadata(it) for _, it in files) or self._member.is_drafting():
            return False
        if options.get("compression"):
            raise BadInput("Zarr could not read compressed metadata; leave out `compression`")
        for _, target in files:
            self._check_new(target)
            if options.get("mode") == "create" and self.isfile(target):
                raise FileExistsError(errno.EEXIST, "a stored file never changes", target)
        return True

    def put_file(
        self,
        lpath: str,
        rpath: str,
        callback: Any = DEFAULT_CALLBACK,
        mode: str = "overwrite",
        _pairs: Pairs | None = None,
        **options: Any,
    ) -> None:
        """Like `Client.upload`, it refuses a file that is still being written."""
        if _pairs is not None:
            return _pairs.append((os.fspath(lpath), self._strip_protocol(rpath)))
        if os.path.isdir(lpath):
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
                with draft.open("rb") as file:
                    refuse_a_master(info["name"], file, "a cache")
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

    def cp_file(self, path1: str, path2: str, _pairs: Pairs | None = None, **_: Any) -> None:
        if _pairs is not None:
            _pairs.append((path1, self._strip_protocol(path2)))
        elif not self.isdir(path1):
            with self.open(path1, "rb") as source, self.open(path2, "wb") as target:
                shutil.copyfileobj(source, target, _COPY_BYTES)

    def rm_file(self, path: str) -> None:
        path = self._strip_protocol(path)
        if not self._member.remove_draft(path) and self.info(path)["type"] == "file":
            self._member.remove_stored(path, may_come_again=False)

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        """A path is never a pattern here, since Zarr deletes by it the chunks of fill values.

        A transaction may remove a stored folder, if it then writes the same files again.
        """
        if not isinstance(path, str | os.PathLike):
            for one in path:
                self.rm(one, recursive, maxdepth)
        elif not recursive:
            self.rm_file(os.fspath(path))
        else:
            # A folder goes with its last file. Zarr takes `FileNotFoundError` for success.
            for name in self.find(path := os.fspath(path), maxdepth) or [self.info(path)["name"]]:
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


class _DraftFile(OneHdf5File, io.BufferedReader):
    def __init__(self, raw: io.FileIO, path: str) -> None:
        super().__init__(raw)
        self.path = path


class _StoredFile(OneHdf5File, AbstractBufferedFile):  # type: ignore[misc]
    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        # With the connection that it is of, since a fork brings another.
        self._ranges: tuple[Connection, FileRanges] | None = None

    def _read_into(self, buffer: Any) -> int:
        if memoryview(buffer).nbytes < self.blocksize or not self.readable():
            return super()._read_into(buffer)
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
        return self._ranges[1].read(start, end)


def _metadata_last(files: Pairs) -> Pairs:
    """A transaction may go on after a failed call, and store what that has drafted."""
    return sorted(files, key=lambda it: turn_of(it[1]))


def _file(record: Record) -> dict[str, Any]:
    details = {"size": record.size, "blake3": record.digest, "mtime": record.committed_at}
    return {"name": record.id, "type": "file", **details}


def _folder(path: str) -> dict[str, Any]:
    return {"name": path, "type": "directory", "size": 0}


def _draft(path: str, size: int) -> dict[str, Any]:
    return {"name": path, "type": "file", "size": size}
