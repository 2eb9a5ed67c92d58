"""New files in the hands of libraries and context managers."""

import io
import os
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress

import fsspec
import numpy as np
import pytest
from interrupting import ctrl_c_at

import chunkcast
from chunkcast import _caches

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


@pytest.mark.parametrize("then", [None, "ab", "wb"])
def test_a_failed_append_fails_a_caches_transaction_until_a_rewrite(fs, run, tmp_path, then):
    cache = fsspec.filesystem("simplecache", fs=fs, cache_storage=str(tmp_path))
    with nullcontext() if then == "wb" else pytest.raises(FileNotFoundError), cache.transaction:
        for name in "ab":
            with cache.open(f"{run}/{name}", "wb") as file:
                file.write(b"whole")
        with suppress(KeyError), cache.open(f"{run}/b", "ab"):
            raise KeyError
        if then:
            with cache.open(f"{run}/b", then) as file:
                file.write(b"again")
    assert [fs.cat(it) for it in fs.find(run)] == ([b"whole", b"again"] if then == "wb" else [])


@pytest.mark.usefixtures("fs")
def test_a_cache_writes_to_a_driver_that_wraps_a_foreign_file_system(tmp_path):
    other = fsspec.filesystem("file", skip_instance_cache=True)
    other.fs = object()
    cache = fsspec.filesystem("simplecache", fs=other, cache_storage=str(tmp_path / "cache"))
    with cache.open(str(tmp_path / "a"), "wb") as file:
        file.write(b"x")
    assert (tmp_path / "a").read_bytes() == b"x"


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


@pytest.mark.parametrize("codec", [None, "gzip"])
@pytest.mark.parametrize("chain", ["", "simplecache::"])
def test_a_url_that_lacks_a_line_is_not_stored(fs, client, run, chain, codec):
    url = opened(client, f"{run}/a", "w", chain, encoding="ascii", compression=codec)
    with pytest.raises(chunkcast.BadInput), url as file, suppress(UnicodeError):
        file.write("0.97 \u00c5")
    assert not fs.exists(run)


@pytest.mark.parametrize("codec", [None, "gzip"])
def test_a_file_that_says_it_can_seek_can(fs, run, codec):
    with fs.open(f"{run}/a", "wb", compression=codec) as file:
        assert file.seekable()
        file.write(b"????data")
        file.seek(0)
        file.write(b"0004")
    assert fs.open(f"{run}/a", compression=codec).read() == b"0004data"
    with suppress(EOFError), fs.open(f"{run}/cut", "wb", compression=codec) as file:
        assert file.seekable()
        raise EOFError
    assert fs.find(run) == [f"{run}/a"]


@pytest.mark.parametrize("mode", ["wb", "w"])
@pytest.mark.parametrize("chain", ["simplecache::", "filecache::"])
def test_a_cache_stores_many_files_only_if_their_block_ended_well(fs, client, run, chain, mode):
    for name in "cut", "whole":
        url = f"{chain}chunkcast://{run}/{name}-*"
        many = fsspec.open_files(url, mode, num=2, **storage(client, chain))
        with suppress(EOFError), many as files:
            for file in files:
                file.write(b"x" if "b" in mode else "x")
            if name == "cut":
                raise EOFError
    assert fs.cat(fs.find(run)) == {f"{run}/whole-0": b"x", f"{run}/whole-1": b"x"}


@pytest.mark.parametrize("is_read_first", [False, True])
@pytest.mark.parametrize("block", ["simplecache", "filecache", "the cache's own"])
def test_a_cache_keeps_no_bytes_of_a_refused_block(fs, run, tmp_path, block, is_read_first):
    kind = "filecache" if block == "filecache" else "simplecache"
    cache = fsspec.filesystem(kind, fs=fs, cache_storage=str(tmp_path))
    fs.pipe(f"{run}/mask", b"stored")
    if is_read_first:
        cache.cat(f"{run}/mask")
    with pytest.raises(FileExistsError), (fs if block == kind else cache).transaction:
        for name, mode in ("mask", "wb"), ("new", "wb"), ("new", "ab"):
            with cache.open(f"{run}/{name}", mode) as file:
                file.write(b"no")
        assert (cache.cat(f"{run}/mask"), cache.cat(f"{run}/new")) == (b"no", b"nono")
    assert cache.cat(f"{run}/mask") == b"stored"
    with cache.open(f"{run}/later", "wb") as file:
        file.write(b"x")
    assert fs.cat(f"{run}/later") == b"x"
    assert not list(tmp_path.glob("new-*"))


@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
def test_a_cache_serves_no_draft_after_its_block_and_no_open_file(fs, run, tmp_path, kind):
    cache = fsspec.filesystem(kind, fs=fs, cache_storage=str(tmp_path))
    with suppress(EOFError), fs.transaction:
        fs.pipe(f"{run}/a", b"draft")
        assert cache.cat(f"{run}/a") == b"draft"
        raise EOFError
    with cache.open(f"{run}/a", "wb") as file:
        file.write(b"half")
        file.flush()
        with pytest.raises(FileNotFoundError):
            cache.open(f"{run}/a")
    with cache.transaction, cache.open(f"{run}/b", "wb") as file:
        file.write(b"b")
    assert (cache.cat(f"{run}/a"), cache.cat(f"{run}/b")) == (b"half", b"b")


def test_a_cache_copes_with_a_draft_that_comes_or_changes_during_a_read(fs, run, tmp_path):
    """It first looks for its copy, and then fetches or opens that."""
    cache, id = fsspec.filesystem("simplecache", fs=fs, cache_storage=str(tmp_path)), f"{run}/a"
    with fs.transaction:
        assert not cache._check_file(id)
        fs.pipe(id, b"draft")
        with pytest.raises(FileNotFoundError):
            fs.get_file(id, str(tmp_path / cache._mapper(id)))
        found = cache._check_file(id)
        fs.pipe(id, b"final")
        with open(found, "rb") as file:
            assert file.read() == b"draft"
        assert cache.cat(id) == b"final"
    assert cache.cat(id) == b"final"


@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
def test_a_cache_opens_a_draft_whose_block_ends_just_then(fs, run, tmp_path, kind, monkeypatch):
    cache, plain = fsspec.filesystem(kind, fs=fs, cache_storage=str(tmp_path)), _caches._snapshot
    with ExitStack() as block:

        def end_block_after(*arguments):
            local = plain(*arguments)
            block.close()
            return local

        block.enter_context(fs.transaction)
        fs.pipe(f"{run}/a", b"draft")
        monkeypatch.setattr(_caches, "_snapshot", end_block_after)
        with cache.open(f"{run}/a") as file:
            assert file.read() == b"draft"


def test_a_cache_sees_an_update_that_keeps_a_drafts_size_and_time(fs, run, tmp_path):
    cache, id = fsspec.filesystem("simplecache", fs=fs, cache_storage=str(tmp_path)), f"{run}/a"
    with fs.transaction:
        for mode, data in ("wb", b"old"), ("r+b", b"new"):
            with fs.open(id, mode) as file:
                file.write(data)
            with fs.open(id) as draft:
                os.utime(draft.name, (0, 0))
            assert cache.cat(id) == data


@pytest.mark.parametrize("mode", ["ab", "xb"])
def test_a_cache_refuses_a_second_opener_that_would_lose_the_firsts_bytes(fs, run, tmp_path, mode):
    cache, id = fsspec.filesystem("simplecache", fs=fs, cache_storage=str(tmp_path)), f"{run}/a"
    with fs.transaction:
        with cache.open(id, mode) as file:
            file.write(b"first")
            with pytest.raises(chunkcast.BadInput, match="open for writing"):
                cache.open(id, mode)
        with cache.open(id, "ab") as file:
            file.write(b", later")
    with pytest.raises(FileExistsError):
        cache.open(id, "xb")
    assert fs.cat(id) == b"first, later"


@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="it passes for the cache's fetch")
def test_a_draft_can_be_copied_into_a_caches_folder(fs, run, tmp_path):
    cache = fsspec.filesystem("simplecache", fs=fs, cache_storage=str(tmp_path))
    with fs.transaction:
        fs.pipe(f"{run}/a", b"draft")
        assert cache.cat(f"{run}/a") == b"draft"
        fs.get_file(f"{run}/a", str(tmp_path / "mine"))
