"""New files in the hands of libraries and context managers."""

import io
from contextlib import ExitStack, closing, contextmanager, suppress

import fsspec
import numpy as np
import pytest
from interrupting import ctrl_c_at

import chunkcast

pytestmark = pytest.mark.filterwarnings("ignore:.*NOT stored")


@pytest.fixture
def fs(client):
    return fsspec.filesystem("chunkcast", client=client)


@pytest.mark.parametrize("codec", [None, "gzip"])
def test_savetxt_writes_to_a_binary_file(fs, run, codec):
    with fs.open(f"{run}/a", "wb", compression=codec) as file:
        np.savetxt(file, [1, 2], "%d")
    assert fs.open(f"{run}/a", compression=codec).read() == b"1\n2\n"


def test_a_wrong_type_excuses_no_other_failure(fs, run):
    with pytest.raises(chunkcast.BadInput), fs.open(f"{run}/a", "wb") as file:
        with pytest.raises(TypeError):
            file.write("text")
        with ctrl_c_at(1):
            file.write(b"x")
        with pytest.raises(TypeError):
            file.write("text")
    assert not fs.exists(run)


@contextmanager
def catches(file):
    try:
        yield
    except EOFError:
        file.close()


@contextmanager
def catches_later(file):
    with suppress(EOFError):
        try:
            yield
        finally:
            file.close()


class Swallows(closing):
    def __exit__(self, kind, *_):
        self.thing.close()
        return kind is EOFError


@contextmanager
def passes_on(file):
    try:
        yield
    finally:
        file.close()


def stacked(manager):
    stack = ExitStack()
    stack.enter_context(manager)
    return stack


@pytest.fixture(params=[lambda manager: manager, stacked], ids=["alone", "stacked"])
def enter(request):
    return request.param


@pytest.mark.parametrize("manager", [catches, catches_later, Swallows])
def test_a_close_raises_in_a_manager_that_swallows_the_exception(fs, run, manager, enter):
    with pytest.raises(chunkcast.BadInput, match="NOT stored"), fs.transaction:
        fs.pipe(f"{run}/other", b"x")
        with enter(manager(fs.open(f"{run}/a", "wb"))):
            raise EOFError
    assert not fs.exists(run)


@pytest.mark.parametrize("manager", [passes_on, closing, io.TextIOWrapper])
def test_a_close_keeps_an_exception_that_goes_on(fs, run, manager, enter):
    with pytest.raises(EOFError), enter(manager(fs.open(f"{run}/a", "wb"))):
        raise EOFError
    assert not fs.exists(run)


def opened(client, path, mode="wb", chain="", **options):
    return fsspec.open(f"{chain}chunkcast://{path}", mode, **options, **storage(client, chain))


def storage(client, chain):
    return {"chunkcast": {"client": client}} if chain else {"client": client}


@pytest.mark.parametrize("mode", ["wb", "w"])
@pytest.mark.parametrize("chain", ["simplecache::", "filecache::"])
def test_a_cache_stores_only_a_file_whose_block_ended_well(client, run, chain, mode):
    half = b"half" if "b" in mode else "half"
    try:
        with opened(client, f"{run}/cut", mode, chain) as file:
            file.write(half)
            raise KeyError
    except KeyError:
        with opened(client, f"{run}/whole", mode, chain) as file:
            file.write(half * 2)
    assert [it.id for it in client.list(run)] == [f"{run}/whole"]


def test_the_exception_that_was_handled_at_the_opening_fails_a_block_too(client, run):
    try:
        raise KeyError
    except KeyError as error:
        with suppress(KeyError), opened(client, f"{run}/cut") as file:
            file.write(b"half")
            raise
        with opened(client, f"{run}/whole") as file, suppress(KeyError):
            raise error
    assert [it.id for it in client.list(run)] == [f"{run}/whole"]


def test_a_file_that_lacks_a_line_is_not_stored(fs, run):
    with (
        pytest.raises(chunkcast.BadInput),
        fs.open(f"{run}/a", "w", encoding="ascii") as file,
        suppress(UnicodeError),
    ):
        file.write("0.97 \u00c5")
    for mode, line in ("w", "a"), ("wb", b"a"):
        with (
            pytest.raises(chunkcast.BadInput),
            fs.open(f"{run}/a", mode) as file,
            suppress(ZeroDivisionError),
        ):
            file.writelines(line * (1 // n) for n in (1, 0))
    assert not fs.exists(run)


@pytest.mark.parametrize("encoding", ["utf-16", "utf-32", "utf-8-sig"])
def test_text_begins_with_its_byte_order_mark(fs, client, run, encoding):
    fs.write_text(f"{run}/a", "a,b", encoding=encoding)
    with opened(client, f"{run}/b", "w", encoding=encoding) as file:
        file.writelines(["a", ",b"])
    assert fs.cat(f"{run}/a") == fs.cat(f"{run}/b") == "a,b".encode(encoding)
