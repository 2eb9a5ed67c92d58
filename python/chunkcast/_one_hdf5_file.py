"""Keeps h5py from reading a master's data out of the wrong file.

h5py gives HDF5 one file object for every name. So the source of a virtual dataset seems to lack
its data, which HDF5 fills in, and an external link leads back into the master. Raw external storage
is read from the working folder.
"""

from __future__ import annotations

import re
import sys
from contextlib import suppress
from typing import Any

from ._errors import BadInput

# HDF5 begins each opening of a file by reading this at its start.
_SIGNATURE = b"\x89HDF\r\n\x1a\n"
# A dataset's list of raw files, in either version of a header: the message's type, size and flags,
# and then the list's version and, twice, its length. Finding one only sets off a search.
_RAW_FILES = re.compile(rb"\x07(?:\0..\x01\0\0\0|..\x01(?:..)?)\x01\0\0\0(?!\0\0)(..)\1", re.S)
# A longer read brings pixels, and no header.
_MAX_HEADER_BYTES = 128 << 10


class OneHdf5File:
    """The base of every open file. Refuses HDF5 the read by which it would leave the file."""

    path: str
    _was_opened = _is_searching = False
    _links: tuple[bool, bool] | None = None

    def readinto(self, buffer: Any) -> int:
        file: Any = self
        if self._is_searching or "h5py" not in sys.modules:
            return self._read_into(buffer)
        if memoryview(buffer).nbytes == len(_SIGNATURE) and file.tell() == 0:
            # What HDF5 has added to a file that it writes may be only in its memory.
            if _is_open_in_h5py(file) if file.writable() else self._was_opened and self._has(0):
                raise out_of_reach(self.path, "a file object")
            self._was_opened, self._links = True, None if file.writable() else self._links
        count = self._read_into(buffer)
        if self._was_opened and count <= _MAX_HEADER_BYTES:
            if _RAW_FILES.search(memoryview(buffer).cast("B")[:count]) and self._has(1):
                raise BadInput(f"{self.path} keeps data in raw files; get its run to open it")
        return count

    def _read_into(self, buffer: Any) -> int:
        return int(super().readinto(buffer))  # type: ignore[misc]

    def _has(self, kind: int) -> bool:
        if self._links is None:
            file: Any = self
            position, self._is_searching = file.tell(), True
            try:
                self._links = _links_of(file)
            finally:
                self._is_searching = False
                file.seek(position)
        return self._links[kind]


def refuse_a_master(path: str, file: Any, way: str, *, is_slow: bool = False) -> None:
    """For a file that h5py will get from somebody else. One that `is_slow` to seek is not searched
    for a user block."""
    # What h5py cannot open gives no zeros.
    with suppress(ImportError, OSError, EOFError):
        if (not is_slow or file.read(len(_SIGNATURE)) == _SIGNATURE) and any(_links_of(file)):
            raise out_of_reach(path, way)


def out_of_reach(master: str, way: str) -> BadInput:
    return BadInput(
        f"{master} links to other files, which h5py cannot reach through {way}; "
        "open it with `chunkcast.hdf5.open_master`"
    )


def _is_open_in_h5py(file: Any) -> bool:
    from ._hdf5_masters import open_objects

    # h5py gives HDF5 this for a name.
    return any(name == repr(file) for _, name in open_objects())


def _links_of(file: Any) -> tuple[bool, bool]:
    """Whether it names other HDF5 files, and whether raw ones."""
    file.seek(offset := 0)
    # A user block of 512 bytes, or of a larger power of two, may come first.
    while (signature := file.read(len(_SIGNATURE))) != _SIGNATURE:
        if not signature:
            return False, False
        file.seek(offset := max(512, 2 * offset))
    import h5py

    from ._hdf5_masters import has_raw_files, named_files

    with h5py.File(file, "r") as h5:
        return bool(named_files(h5)), has_raw_files(h5)
