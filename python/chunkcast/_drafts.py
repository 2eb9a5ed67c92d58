"""Files that appear whole and fsynced, or not at all."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from ._native import replace, target_of


@contextmanager
def draft_of(path: Path, *, overwrite: bool = True) -> Iterator[Path]:
    """Gives a name for a new file, which then replaces the plain file `path` as in `download`."""
    target = target_of(path)
    with TemporaryDirectory(prefix=".chunkcast-", dir=target.parent) as private:
        draft = Path(private, target.name)
        yield draft
        replace(target, draft, overwrite)
