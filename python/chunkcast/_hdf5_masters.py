"""HDF5 files whose data lies in other files.

HDF5 fills in whatever a virtual dataset's source lacks, with no error. So each source is fetched,
put where HDF5 will look first, and checked.
"""

from __future__ import annotations

import filecmp
import os
import posixpath
import re
import resource
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path, PurePosixPath
from typing import Any

import h5py
import numpy as np

from ._client import Client
from ._errors import BadInput, Denied, NotFound
from ._staging import PRIVATE_PREFIX

# With these, HDF5 looks for linked files elsewhere first.
_SEARCH_PATHS = ("HDF5_EXT_PREFIX", "HDF5_VDS_PREFIX")
# So many descriptors must be left for the program, with every source open.
_SPARE_DESCRIPTORS = 32
# A folder within a staging, and within one of release 0.3.0, whose name lacks the run.
_STAGED = re.compile(rf".*/{PRIVATE_PREFIX}[a-z0-9_]+/(.*)")
_STAGED_WITHOUT_RUN = re.compile(r".*/chunkcast-[a-z0-9_]{8}((?:/.*)?)")


@contextmanager
def open_master(
    client: Client,
    id: str,
    *,
    dir: str | os.PathLike[str] | None = None,
    written_in: str | os.PathLike[str] | None = None,
) -> Iterator[h5py.File]:
    """Opens an HDF5 file read-only, with all that its links and virtual datasets name.

    It downloads those files whole, to `dir` or $TMPDIR, until the block ends. A name counts from
    the folder of the file that has it. If a virtual dataset's source is absent or too small, it
    raises `NotFound`.

    An absolute name must be known to lie in that folder too, or it raises `BadInput`. It is if the
    name's folder ends with the ID's, as in a staging, or if `written_in` is where the master was.
    """
    if name := next(filter(os.environ.get, _SEARCH_PATHS), None):
        raise BadInput(f"unset {name}, or HDF5 may read other files than the cluster's")
    # A `TemporaryDirectory` would be deleted by the exit of a forked child.
    folder, process = Path(tempfile.mkdtemp(prefix="chunkcast-", dir=dir)).absolute(), os.getpid()
    try:
        copies = _Copies(client, folder)
        copies.fetch_all(id, written_in)
        copies.check_sources()
        kept = copies.open_all()
        yield kept[0]
    finally:
        _close_all_within(folder)
        if process == os.getpid():
            shutil.rmtree(folder, ignore_errors=True)


def _close_all_within(folder: Path) -> None:
    """A dataset of a linked file outlasts its master, and would fill in for deleted sources."""
    for it, name in open_objects():
        with suppress(ValueError, RuntimeError):
            while Path(name).is_relative_to(folder) and it.valid:
                h5py.h5i.dec_ref(it)


def open_objects() -> Iterator[tuple[Any, str]]:
    """All that HDF5 has open, each with the name of its file."""
    for it in h5py.h5f.get_obj_ids(types=h5py.h5f.OBJ_ALL & ~h5py.h5f.OBJ_DATATYPE):
        # Another thread may close its own file meanwhile.
        with suppress(ValueError, RuntimeError):
            yield it, os.fsdecode(h5py.h5f.get_name(it))


@dataclass(frozen=True)
class Source:
    """One mapping of a virtual dataset."""

    virtual: str
    file: str
    dataset: str
    # The dataset's creation properties, and the mapping's place among them.
    properties: Any
    index: int


def named_files(file: h5py.File) -> set[str]:
    """Those of its external links and virtual datasets, but for itself."""
    return {*external_links(file), *(it.file for it in virtual_sources(file))} - {"."}


def has_raw_files(file: h5py.File) -> bool:
    return any(properties.get_external_count() for _, properties in _datasets(file))


def external_links(file: h5py.File) -> list[str]:
    """The names of the files that they lead to."""
    names: list[str] = []

    def visit(name: bytes, link: Any) -> None:
        if link.type == h5py.h5l.TYPE_EXTERNAL:
            names.append(os.fsdecode(file.id.links.get_val(name)[0]))

    file.id.links.visit(visit, info=True)
    return names


def virtual_sources(file: h5py.File) -> list[Source]:
    sources = []
    for name, properties in _datasets(file):
        is_virtual = properties.get_layout() == h5py.h5d.VIRTUAL
        for index in range(properties.get_virtual_count() if is_virtual else 0):
            names = properties.get_virtual_filename(index), properties.get_virtual_dsetname(index)
            sources.append(Source(name, names[0], names[1], properties, index))
    return sources


def _datasets(file: h5py.File) -> list[tuple[str, Any]]:
    """The name and creation properties of each. No source is opened for these."""
    found: list[tuple[str, Any]] = []

    def visit(name: bytes, info: Any) -> None:
        if info.type == h5py.h5o.TYPE_DATASET:
            found.append((os.fsdecode(name), h5py.h5d.open(file.id, name).get_create_plist()))

    h5py.h5o.visit(file.id, visit, info=True)
    return found


class _Copies:
    """Local copies of stored files, each under its ID."""

    def __init__(self, client: Client, root: Path) -> None:
        self._client, self._root, self._ids = client, root, list[str]()
        # The absolute name by which each ID was first named, or None for any other.
        self._names: dict[str, str | None] = {}

    def fetch_all(self, master: str, written_in: str | os.PathLike[str] | None) -> None:
        self._master, self._written_in = master, written_in and os.path.abspath(written_in)
        self._fetch(master)
        self._names[master] = None
        # The list grows meanwhile.
        for id in self._ids:
            with h5py.File(self._root / id, "r") as file:
                if has_raw_files(file):
                    raise BadInput(f"{id} keeps data in raw files; get its run, and open it there")
                linked = set(external_links(file))
                sources = {_literal(id, it.file) for it in virtual_sources(file)} - {"."}
            for name in sorted(linked | sources):
                self._fetch_named(id, name)

    def open_all(self) -> list[Any]:
        """The master comes first. HDF5 shares these, so no later read lacks descriptors."""
        files = [h5py.File(self._root / id, "r") for id in self._ids]
        return [*files, *(it for file in files for it in _with_sources_open(file))]

    def check_sources(self) -> None:
        needed = len(os.listdir("/proc/self/fd")) + len(self._ids) + _SPARE_DESCRIPTORS
        if needed > resource.getrlimit(resource.RLIMIT_NOFILE)[0]:
            raise BadInput(f"raise `ulimit -n` above {needed}, or HDF5 cannot open every source")
        for id in self._ids:
            with h5py.File(self._root / id, "r") as file:
                sources = virtual_sources(file)
            for source in sources:
                name, dataset = _literal(id, source.file), _literal(id, source.dataset)
                holder = id if name == "." else _id_of(id, name)
                if not (holder in self._ids and _covers(self._root / holder, dataset, source)):
                    words = f"{source.virtual} of {id} needs data that {dataset} of {holder} lacks"
                    raise NotFound(f"not-found: {words}")

    def _fetch(self, id: str) -> Path:
        if not {"", ".", ".."}.isdisjoint(id.split("/")):
            raise BadInput(f"{id!r} is no path: a name in it is empty, `.` or `..`")
        local = self._root / id
        if id not in self._ids:
            local.parent.mkdir(parents=True, exist_ok=True)
            self._client.download(id, local)
            self._ids.append(id)
        return local

    def _fetch_named(self, by: str, name: str) -> None:
        """A link to an absent file stays, as an EIGER's do after a short series. It raises."""
        id, local = _id_of(by, name), None
        with suppress(NotFound):
            local = self._fetch(id)
        if local and not ((self._root / by).parent / name).exists() and not os.path.isabs(name):
            raise BadInput(f"{by} names {name}, by way of a folder that holds none of its files")
        # HDF5 tries an absolute name first, and the working folder last.
        rivals = [name] if os.path.isabs(name) else []
        if not local:
            rivals.append(os.path.basename(name) if rivals else name)
        for rival in filter(os.path.exists, rivals):
            if not (local and filecmp.cmp(rival, local, shallow=False)):
                raise BadInput(f"HDF5 would read the local file {rival} in place of {id}")
            with h5py.File(local, "r") as file:
                if named_files(file):
                    raise BadInput(f"HDF5 would follow the links of the local file {rival}")
        if local:
            self._check_is_meant(by, name, has_twin=any(map(os.path.exists, rivals)))

    def _check_is_meant(self, by: str, name: str, *, has_twin: bool) -> None:
        """The last part of an absolute name may also be that of another file."""
        id, absolute = _id_of(by, name), posixpath.normpath(name) if posixpath.isabs(name) else None
        is_shown = not absolute or has_twin or self._is_beside(by, absolute)
        if not is_shown or self._names.setdefault(id, absolute) != absolute:
            raise BadInput(
                f"{by} names {name}, which may be another file than {id}; pass the master's own "
                "folder as `written_in`, or get the files and put them where their names say"
            )

    def _is_beside(self, by: str, name: str) -> bool:
        """Whether the absolute name was in the folder of the file `by`."""
        (folder, last), own = posixpath.split(name), posixpath.dirname(by)
        if self._written_in:
            way = posixpath.relpath(f"/{own}", posixpath.dirname(f"/{self._master}"))
            return folder == posixpath.normpath(posixpath.join(self._written_in, way))
        if staged := _STAGED.fullmatch(folder):
            return staged[1] == own
        if staged := _STAGED_WITHOUT_RUN.fullmatch(folder):
            # Its run is one of the folders around the file, and only one may have such a name.
            runs = [own, *map(str, PurePosixPath(own).parents[:-1])]
            ids = [f"{it}{staged[1]}/{last}" for it in runs]
            return [it for it in ids if self._may_exist(it)] == [f"{own}/{last}"]
        return folder.endswith(f"/{own}")

    def _may_exist(self, id: str) -> bool:
        with suppress(BadInput, NotFound, Denied):
            return bool(self._client.locate(id))
        return False


def _with_sources_open(file: h5py.File) -> Iterator[h5py.Dataset]:
    """Its virtual datasets. HDF5 opens a source at its first read, and fills in if that fails."""
    mappings: dict[str, list[Any]] = {}
    for source in virtual_sources(file):
        given = source.properties.get_virtual_vspace(source.index)
        if given.get_select_npoints():
            mappings.setdefault(source.virtual, []).append(given)
    for name, spaces in mappings.items():
        dataset = file[name]
        space, points = dataset.id.get_space(), [_first_point(it) for it in spaces]
        # Every source is opened before one is read, which may lack its filter.
        with suppress(OSError, TypeError):
            if dataset.ndim:
                space.select_none()
                for point in points:
                    space.select_hyperslab(point, (1,) * dataset.ndim, op=h5py.h5s.SELECT_OR)
            count = (space.get_select_npoints(),)
            dataset.id.read(h5py.h5s.create_simple(count), space, np.empty(count, dataset.dtype))
        yield dataset


def _first_point(space: Any) -> tuple[int, ...]:
    if space.get_select_type() != h5py.h5s.SEL_HYPERSLABS:
        return (0,) * len(space.shape)
    if space.is_regular_hyperslab():
        return tuple(space.get_regular_hyperslab()[0])
    return tuple(map(int, space.get_select_hyper_blocklist()[0][0]))


def _id_of(by: str, name: str) -> str:
    name = posixpath.basename(name) if posixpath.isabs(name) else name
    return posixpath.normpath(posixpath.join(posixpath.dirname(by), name))


def _literal(id: str, name: str) -> str:
    parts = name.split("%%")
    if any("%b" in part for part in parts):
        raise BadInput(f"{id} names its sources by the pattern {name}, so a lost one cannot show")
    return "%".join(parts)


def _covers(path: Path, name: str, source: Source) -> bool:
    """Whether the file has a dataset with every element that the mapping takes from it."""
    taken = source.properties.get_virtual_srcspace(source.index)
    given = source.properties.get_virtual_vspace(source.index)
    with h5py.File(path, "r") as file:
        dataset = file.get(name)
        if not isinstance(dataset, h5py.Dataset):
            return False
        if taken.get_select_type() == h5py.h5s.SEL_ALL:
            return bool(dataset.size == given.get_select_npoints())
        is_regular = taken.get_select_type() == h5py.h5s.SEL_HYPERSLABS and (
            taken.is_regular_hyperslab()
        )
        if is_regular and any(h5py.h5s.UNLIMITED in it for it in taken.get_regular_hyperslab()):
            raise BadInput(f"{source.virtual} has no fixed size, so a short source cannot show")
        _, last = taken.get_select_bounds() or ((), (-1,) * dataset.ndim)
        return len(last) == dataset.ndim and all(map(int.__lt__, last, dataset.shape))
