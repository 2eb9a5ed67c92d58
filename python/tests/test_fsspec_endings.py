"""However a file is written and ended, it is stored whole, or is absent and reported."""

import bz2
import errno
import gc
import gzip
import io
import itertools
import lzma
import os
import resource
import sys
import zipfile
from contextlib import contextmanager, nullcontext, suppress
from types import SimpleNamespace

import fsspec
import pytest
from interrupting import ctrl_c_at

import chunkcast

pytestmark = [
    pytest.mark.filterwarnings("ignore:.*NOT stored"),
    pytest.mark.filterwarnings("error::pytest.PytestUnraisableExceptionWarning"),
]

LINE = os.urandom(50_000).hex()
DECODERS = {
    None: bytes,
    "gzip": gzip.decompress,
    "bz2": bz2.decompress,
    "xz": lzma.decompress,
    "zip": lambda data: zipfile.ZipFile(io.BytesIO(data)).read("file"),
}
KINDS = [("wb", codec, "fs") for codec in DECODERS] + [
    ("w", None, "fs"),
    ("w", "gzip", "fs"),
    ("w", None, "url"),
]
# `fsspec.open` gives these only to a `with` block.
URLS_WITH_CODECS = [("wb", "gzip", "url"), ("w", "gzip", "url")]


class Case:
    def __init__(self, client, run, kind, in_transaction):
        self.client, self.path, self.in_transaction = client, f"{run}/file", in_transaction
        self.fs = fsspec.filesystem("chunkcast", client=client)
        self.mode, self.codec, self.route = kind
        self.line = LINE.encode() if "b" in self.mode else LINE

    def block(self):
        return self.fs.transaction if self.in_transaction else nullcontext()

    def open(self):
        if self.route == "url":
            url = f"chunkcast://{self.path}"
            file = fsspec.open(url, self.mode, self.codec, client=self.client)
            return file if self.codec else file.open()
        return self.fs.open(self.path, self.mode, compression=self.codec)

    def stored(self):
        with suppress(chunkcast.NotFound):
            return DECODERS[self.codec](self.client.get(self.path)).decode()


@pytest.fixture(params=[False, True], ids=["direct", "transaction"])
def in_transaction(request):
    return request.param


@pytest.fixture(params=KINDS, ids=lambda kind: "-".join(map(str, kind)))
def case(request, client, run, in_transaction):
    return Case(client, run, request.param, in_transaction)


of_any_block = pytest.mark.parametrize(
    "case", KINDS + URLS_WITH_CODECS, indirect=True, ids=lambda kind: "-".join(map(str, kind))
)


@of_any_block
def test_a_closed_file_is_stored_and_may_be_written_again(case, monkeypatch):
    # A gzip header has the time, so the same text is the same file only within one second.
    monkeypatch.setattr(gzip, "time", SimpleNamespace(time=lambda: 0))
    for _ in range(2):
        with case.block(), case.open() as file:
            file.write(case.line)
            file.write(case.line[:5])
        assert case.stored() == LINE + LINE[:5]


@of_any_block
def test_an_exception_stores_nothing_and_is_passed_on(case):
    with case.block(), pytest.raises(ZeroDivisionError), case.open() as file:
        file.write(case.line)
        raise ZeroDivisionError
    assert case.stored() is None


def test_a_close_in_a_handler_raises(case):
    with case.block():
        file = case.open()
        try:
            file.write(case.line)
            raise EOFError
        except EOFError:
            # A wrapper's `close` raises the exception itself, as the end of its block must.
            kind, words = (EOFError, None) if case.route == "url" else (chunkcast.BadInput, "NOT")
            with pytest.raises(kind, match=words):
                file.close()
    assert case.stored() is None


@of_any_block
def test_a_block_in_a_closed_generator_raises(case):
    def sink():
        with case.open() as file:
            yield file.write(case.line)

    with case.block(), pytest.raises(chunkcast.BadInput, match="NOT stored"):
        next(generator := sink())
        generator.close()
    assert case.stored() is None


def test_a_collected_file_is_not_stored(case):
    failure = pytest.raises(chunkcast.BadInput) if case.in_transaction else nullcontext()
    with failure, case.block(), pytest.warns(RuntimeWarning, match="was not closed"):
        case.open().write(case.line)
        gc.collect()
    assert case.stored() is None


@of_any_block
def test_ctrl_c_at_any_step_doubles_and_loses_nothing(case, run, monkeypatch):
    if case.route == "url":
        # That codec is fsspec's, and from Python 3.13 on gzip complains of its own interruption.
        report = sys.unraisablehook
        monkeypatch.setattr(
            sys, "unraisablehook", lambda it: str(it.exc_value) == "lost gzip_file" or report(it)
        )
    for step in itertools.count(1):
        case.path, written = f"{run}/{step}", 0
        try:
            with case.block(), case.open() as file, ctrl_c_at(step) as ctrl_c:
                file.write(case.line)
                written = 1
                file.close()
        except chunkcast.BadInput:
            assert ctrl_c.came and case.stored() in (None, LINE)
        else:
            assert case.stored() == LINE * written
        if not ctrl_c.came:
            break
    gc.collect()


@pytest.mark.parametrize("codec", ["gzip", "bz2", "xz", "zip"])
def test_ctrl_c_within_the_codec_of_a_url_stores_no_damaged_file(
    client, run, in_transaction, codec
):
    """As in a logger that writes until Ctrl-C, and then leaves its block well."""
    case = Case(client, run, ("wb", codec, "url"), in_transaction)
    for step in itertools.count(1):
        case.path = f"{run}/{step}"
        with suppress(chunkcast.BadInput), case.block(), case.open() as file:
            with ctrl_c_at(step, ("gzip", "bz2", "lzma", "zipfile")) as ctrl_c:
                file.write(case.line * 20)
        assert case.stored() in ((None, "", LINE * 20) if ctrl_c.came else (LINE * 20,))
        if not ctrl_c.came:
            break


@contextmanager
def room_for(size):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


@pytest.mark.parametrize("size", [3000, len(LINE)])
def test_a_full_disk_stores_no_cut_draft(case, size):
    number = None
    with case.block():
        try:
            with room_for(1000), case.open() as file:
                file.write(case.line[:size])
        except OSError as error:
            number = error.errno
    # The text wrapper of `fsspec.open` asks whether the file can seek, which puts it on the disk.
    is_local = case.in_transaction or case.route == "url"
    expected = (errno.EFBIG, None) if is_local else (None, LINE[:size])
    assert (number, case.stored()) == expected


@pytest.mark.parametrize("case", URLS_WITH_CODECS, indirect=True, ids=str)
@pytest.mark.parametrize("size", [3000, len(LINE)])
def test_a_full_disk_stores_no_cut_file_of_a_url_with_a_codec(case, size):
    with pytest.raises(OSError) as raised, case.block(), room_for(1000), case.open() as file:
        file.write(case.line[:size])
    assert (raised.value.errno, case.stored()) == (errno.EFBIG, None)
