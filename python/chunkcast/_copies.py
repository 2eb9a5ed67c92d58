"""`fs.put` and `fs.copy`, which learn all their files before they store one."""

from __future__ import annotations

import errno
import glob
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

from fsspec.implementations.local import LocalFileSystem

from ._client import Client
from ._errors import Conflict
from ._staging import check_finished, stamp_of
from ._storing import CopiedFile, LocalFile, store_together

# Sources and their targets.
Pairs = list[tuple[str, str]]


def local_files(pairs: Pairs, lpath: Any, is_walked: bool, maxdepth: int | None) -> Pairs:
    """The files among what fsspec has found for `lpath`, with those in linked folders.

    Its walk passes over a folder that it cannot list, and hands inner links over like files.
    """
    found, files, roots = {os.path.normpath(it) for it, _ in pairs}, Pairs(), set[str]()
    for given in [lpath] if isinstance(lpath, str | os.PathLike) else lpath:
        # A pattern counts as one level.
        depth = maxdepth and maxdepth - glob.has_magic(os.fspath(given))
        named = list[str]()
        with suppress(FileNotFoundError):
            named = LocalFileSystem().expand_path(given, maxdepth=maxdepth) if is_walked else []
            roots.update(named)
        for root in named:
            _check_is_found(root, found, depth)
    for source, target in pairs:
        if not os.path.isdir(source):
            files.append((source, target))
        elif is_walked and source not in roots and os.path.islink(source):
            files += _linked_files(Path(source), target)
    return files


def put_together(client: Client, files: Pairs) -> None:
    def stamps() -> dict[Path, Any]:
        return {Path(it): stamp_of(Path(it), os.stat(it)) for it, _ in files}

    check_unchanged = check_finished(stamps(), stamps)
    _store([LocalFile(client, target, Path(source)) for source, target in files], check_unchanged)
    check_unchanged()


def copy_together(client: Client, files: Pairs) -> None:
    _store([CopiedFile(client, target, Path(source)) for source, target in files], lambda: None)


def _store(files: list[LocalFile], check_sources: Any) -> None:
    try:
        store_together(files, check_sources=check_sources)
    except Conflict as error:
        raise FileExistsError(errno.EEXIST, str(error), error.args[-1]) from error


def _check_is_found(folder: str, found: set[str], depth: int | None) -> None:
    if depth == 0 or not os.path.isdir(folder):
        return
    for path in (os.path.join(folder, name) for name in os.listdir(folder)):
        if os.path.isdir(path) and not os.path.islink(path):
            _check_is_found(path, found, depth and depth - 1)
        elif os.path.normpath(path) not in found and not (depth and os.path.isdir(path)):
            os.stat(path)
            raise OSError(errno.EAGAIN, "it was not listed at first; try again", path)


def _linked_files(link: Path, target: str) -> Iterator[tuple[str, str]]:
    if link.resolve() in [it.resolve() for it in link.parents]:
        raise OSError(errno.ELOOP, "it links to a folder above it", str(link))
    for path in link.iterdir():
        if path.is_dir():
            yield from _linked_files(path, f"{target}/{path.name}")
        else:
            yield str(path), f"{target}/{path.name}"
