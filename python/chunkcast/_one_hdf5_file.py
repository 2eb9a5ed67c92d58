"""Keeps h5py from reading a master's data out of the master itself.

h5py gives HDF5 one file object for every name. So the source of a virtual dataset seems to lack
its data, which HDF5 fills in, and an external link leads back into the master.
"""

from __future__ import annotations

import sys
from typing import Any

from ._errors import BadInput

# HDF5 begins each opening of a file by reading so many bytes at its start.
_SIGNATURE_BYTES = 8


class OneHdf5File:
    """Refuses a second opening through one file object, if the file names other files."""

    def __init__(self, path: str) -> None:
        self._path, self._was_opened = path, False
        self._has_links: bool | None = None

    def check_read(self, file: Any, buffer: Any) -> None:
        if memoryview(buffer).nbytes != _SIGNATURE_BYTES or file.tell() != 0:
            return
        if self._was_opened and self._has_links is None and "h5py" in sys.modules:
            # The search opens the file once more.
            self._has_links = False
            try:
                self._has_links = names_other_files(file)
            except BaseException:
                self._has_links = None
                raise
            finally:
                file.seek(0)
        self._was_opened = True
        if self._has_links:
            raise out_of_reach(self._path, "a file object")


def out_of_reach(master: str, way: str) -> BadInput:
    return BadInput(
        f"{master} links to other files, which h5py cannot reach through {way}; "
        "open it with `chunkcast.hdf5.open_master`"
    )


def names_other_files(file: Any) -> bool:
    offset = 0
    # A user block of 512 bytes, or of a larger power of two, may come first.
    while (signature := file.read(_SIGNATURE_BYTES)) != b"\x89HDF\r\n\x1a\n":
        if not signature:
            return False
        file.seek(offset := max(512, 2 * offset))
    import h5py

    from ._hdf5_masters import named_files

    with h5py.File(file, "r") as h5:
        return bool(named_files(h5))
