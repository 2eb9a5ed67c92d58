"""Local folders that are stored as one whole."""

from __future__ import annotations

import errno
import glob
import os
import shutil
import stat
import tempfile
import time
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING

from ._errors import BadInput, Closed
from ._native import is_still_written, may_be_remote
from ._storing import LocalFile, in_threads, report_dropped, store_together

if TYPE_CHECKING:
    from ._client import Client

# A staging's folder is this private one, and then its run. So an absolute name that HDF5 records
# there says which ID it means.
PRIVATE_PREFIX = "chunkcast-staging-"

# A file's inode, size and time.
_Stamp = tuple[int, int, int]


@contextmanager
def staging(client: Client, run: str, dir: str | os.PathLike[str] | None) -> Iterator[Path]:
    # A bad name, a retired run or a refused key shows before the work, not after it.
    client._open().create(f"{_checked(run)}/file", None)
    client.get_many([f"{run}/file"], [(0, 0)])
    # A `TemporaryDirectory` would be deleted by the exit of a forked child.
    private = Path(tempfile.mkdtemp(prefix=PRIVATE_PREFIX, dir=dir)).absolute()
    folder, process = private / run, os.getpid()
    try:
        folder.mkdir(parents=True)
        yield folder
    except BaseException as error:
        if process == os.getpid():
            shutil.rmtree(private, ignore_errors=True)
            report_dropped(f"the staging of {run}", error)
        raise
    if process != os.getpid():
        raise Closed("a staging is stored by the process that began it, and this is its child")
    try:
        upload_folder(client, run, folder)
    except BaseException:
        retry = f"client.upload_folder({run!r}, {str(folder)!r})"
        warnings.warn(f"{run} is NOT stored whole; try `{retry}`", RuntimeWarning, stacklevel=5)
        raise
    shutil.rmtree(private, ignore_errors=True)


def upload_folder(client: Client, run: str, folder: Path, *, take_over: bool = False) -> None:
    run, stamps = _checked(run), dict(_stamps(folder))
    check_unchanged = check_finished(stamps, lambda: dict(_stamps(folder)))
    files = [LocalFile(client, f"{run}/{path.relative_to(folder)}", path) for path in stamps]
    store_together(files, check_sources=check_unchanged, take_over=take_over)
    check_unchanged()


def check_finished(
    stamps: dict[Path, _Stamp], look_again: Callable[[], dict[Path, _Stamp]]
) -> Callable[[], None]:
    """Raises if a file is being written. Returns a check that none has changed since."""
    looked_at = time.monotonic()
    remote: set[str] = set()

    def check_closed(path: Path) -> None:
        with path.open("rb") as file:
            if is_still_written(file.fileno(), time.monotonic() - looked_at):
                raise _unclosed(path)
            if may_be_remote(file.fileno()):
                remote.add(os.path.realpath(path))

    def check_unchanged() -> None:
        if changed := stamps.items() ^ look_again().items():
            raise BadInput(f"{min(changed)[0]} changed meanwhile; let its writer finish first")

    in_threads(check_closed, stamps)
    # NFS tells of no writer, and an HDF5 file that was left open does not change by itself.
    if remote and (unclosed := remote.intersection(_open_for_writing())):
        raise _unclosed(min(unclosed))
    return check_unchanged


def stamp_of(path: Path, status: os.stat_result) -> _Stamp:
    if not stat.S_ISREG(status.st_mode):
        raise BadInput(f"{path} is no plain file, and cannot be stored")
    return status.st_ino, status.st_size, status.st_mtime_ns


def _open_for_writing() -> Iterator[str]:
    """The paths of such files, in the programs of this machine that this one may look into."""
    for descriptor in glob.iglob("/proc/[0-9]*/fd/*"):
        with suppress(OSError):
            if os.lstat(descriptor).st_mode & stat.S_IWUSR:
                yield os.readlink(descriptor)


def _unclosed(path: Path | str) -> BadInput:
    return BadInput(f"{path} is open for writing; close it first")


def _checked(run: str) -> str:
    if not {"", ".", ".."}.isdisjoint(run.split("/")):
        raise BadInput(f"{run!r} is no run: a name in it is empty, `.` or `..`")
    return run


def _stamps(folder: Path, above: tuple[Path, ...] = ()) -> Iterator[tuple[Path, _Stamp]]:
    """Links are followed."""
    if (real := folder.resolve()) in above:
        raise OSError(errno.ELOOP, "it links to a folder above it", str(folder))
    for path in folder.iterdir():
        status = path.stat()
        if stat.S_ISDIR(status.st_mode):
            yield from _stamps(path, (*above, real))
        else:
            yield path, stamp_of(path, status)
