"""New files in the hands of libraries and context managers."""

import gc
import gzip
import io
import itertools
import os
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress
from types import SimpleNamespace

import fsspec
import numpy as np
import pytest
from fsspec.implementations.dirfs import DirFileSystem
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


@pytest.mark.parametrize("manager", [passes_on, closing])
def test_a_bare_close_raises_as_an_exception_passes(fs, run, manager, enter):
    with pytest.raises(chunkcast.BadInput, match="NOT stored") as raised:
        with enter(manager(fs.open(f"{run}/a", "wb"))):
            raise EOFError
    assert isinstance(raised.value.__context__, EOFError) and not fs.exists(run)


def test_a_wrappers_block_keeps_its_exception(fs, run, enter):
    with pytest.raises(EOFError), enter(io.TextIOWrapper(fs.open(f"{run}/a", "wb"))):
        raise EOFError
    assert not fs.exists(run)


def test_a_wrapper_that_is_closed_in_a_handler_raises(fs, run):
    file = io.TextIOWrapper(fs.open(f"{run}/a", "wb"))
    try:
        raise EOFError
    except EOFError:
        with pytest.warns(RuntimeWarning, match="NOT stored"), pytest.raises(EOFError):
            file.close()
    assert not fs.exists(run)


def opened(client, path, mode="wb", chain="", **options):
    return fsspec.open(f"{chain}chunkcast://{path}", mode, **options, **storage(client, chain))


def storage(client, chain):
    return {"chunkcast": {"client": client}} if chain else {"client": client}


@pytest.mark.parametrize("mode", ["wb", "w"])
@pytest.mark.parametrize("chain", ["", "simplecache::", "filecache::"])
def test_in_a_handler_only_the_files_own_block_stores_it(fs, client, run, chain, mode):
    half = b"half" if "b" in mode else "half"
    try:
        raise KeyError
    except KeyError:
        with pytest.raises(chunkcast.BadInput), opened(client, f"{run}/a", mode, chain) as file:
            file.write(half)
        with fs.open(f"{run}/whole", mode) as file:
            file.write(half * 2)
    assert [it.id for it in client.list(run)] == [f"{run}/whole"]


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
        with pytest.raises(chunkcast.BadInput), opened(client, f"{run}/cut") as file:
            file.write(b"half")
            raise
        with pytest.raises(chunkcast.BadInput), opened(client, f"{run}/cut") as file:
            raise error
    assert not list(client.list(run))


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
def test_a_url_is_not_stored_if_an_error_of_encoding_leaves_its_block(fs, client, run, codec):
    url = opened(client, f"{run}/a", "w", encoding="ascii", compression=codec)
    with pytest.raises(UnicodeError), url as file:
        file.write("0.97 \u00c5")
    assert not fs.exists(run)


@pytest.mark.parametrize("codec", [None, "gzip"])
def test_a_urls_text_holds_just_the_writes_that_returned(fs, client, run, codec):
    with opened(client, f"{run}/a", "w", encoding="ascii", compression=codec) as file:
        file.write("before ")
        with pytest.raises(UnicodeError):
            file.write("x" * 100_000 + "\u00c5")
        file.write("after")
    assert fs.open(f"{run}/a", compression=codec).read() == b"before after"


def test_a_url_with_a_codec_needs_its_block(fs, client, run):
    with pytest.raises(chunkcast.BadInput, match="never be closed"):
        opened(client, f"{run}/a", compression="gzip").open()
    with opened(client, f"{run}/a", compression="gzip") as file:
        file.write(b"whole")
    assert fs.open(f"{run}/a", compression="gzip").read() == b"whole"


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
@pytest.mark.parametrize("chain", ["", "simplecache::", "filecache::"])
def test_many_files_are_stored_only_if_their_block_ended_well(fs, client, run, chain, mode):
    for name in "cut", "whole":
        url = f"{chain}chunkcast://{run}/{name}-*"
        many = fsspec.open_files(url, mode, num=2, **storage(client, chain))
        failure = chunkcast.BadInput if chain else EOFError if name == "cut" else None
        with pytest.raises(failure) if failure else nullcontext(), many as files:
            for file in files:
                file.write(b"x" if "b" in mode else "x")
            if name == "cut":
                raise EOFError
    whole = {} if chain else {f"{run}/whole-0": b"x", f"{run}/whole-1": b"x"}
    assert {it.id: client.get(it) for it in client.list(run)} == whole


@pytest.fixture(params=["simplecache", "filecache"])
def cache(request, fs, tmp_path):
    return fsspec.filesystem(request.param, fs=fs, cache_storage=str(tmp_path / "cache"))


@pytest.mark.parametrize("mode", ["wb", "w", "xb"])
@pytest.mark.parametrize("block", ["none", "the driver's", "the cache's"])
def test_a_write_through_a_cache_raises_and_leaves_no_bytes(fs, cache, run, block, mode):
    owner = {"the driver's": fs, "the cache's": cache}.get(block)
    # A second time, since a cache whose transaction has failed can stay in it.
    for transaction in owner.transaction if owner else nullcontext(), nullcontext():
        # The transaction of `filecache` then fails to discard the file a second time.
        with pytest.raises((chunkcast.BadInput, FileNotFoundError)) as raised, transaction:
            with cache.open(f"{run}/a", mode) as file:
                file.write(b"refused" if "b" in mode else "refused")
        assert "NOT stored" in f"{raised.value} {raised.value.__context__}"
    assert not fs.exists(run)
    fs.pipe(f"{run}/a", b"stored")
    assert cache.cat(f"{run}/a") == b"stored"


@pytest.mark.parametrize("mode", ["w", "ab", "r+b"])
def test_a_write_through_a_cache_is_refused_before_it_touches_the_cache(fs, cache, run, mode):
    fs.pipe(f"{run}/a", b"stored")
    with pytest.raises(chunkcast.BadInput, match="NOT stored"):
        cache.open(f"{run}/a", mode)
    assert not os.listdir(cache.storage[-1]) and cache.cat(f"{run}/a") == b"stored"


def test_an_append_through_a_cache_raises_and_leaves_the_stored_bytes(fs, cache, run):
    fs.pipe(f"{run}/a", b"stored")
    with pytest.raises(chunkcast.BadInput), fs.transaction, cache.open(f"{run}/a", "ab") as file:
        file.write(b", and more")
    assert cache.cat(f"{run}/a") == b"stored"


def test_put_through_a_cache_stores_the_file_and_keeps_it(fs, cache, run, tmp_path):
    (tmp_path / "mine").write_bytes(b"x")
    cache.put([str(tmp_path / "mine")], [f"{run}/a"])
    assert fs.cat(f"{run}/a") == (tmp_path / "mine").read_bytes()


def test_a_cache_is_refused_a_draft_and_keeps_none(fs, cache, run):
    with fs.transaction:
        for content in b"draft", b"final":
            fs.pipe(f"{run}/a", content)
            with pytest.raises(chunkcast.BadInput, match="is a draft"):
                cache.open(f"{run}/a")
    assert cache.open(f"{run}/a").read() == b"final"


@pytest.mark.parametrize("is_wrapped", [False, True])
@pytest.mark.parametrize("kind", ["blockcache", "cached", "simplecache", "filecache"])
def test_a_cache_that_fills_its_own_files_is_refused(fs, run, tmp_path, kind, is_wrapped):
    fs.pipe(f"{run}/a", b"stored", compression="gzip")
    codec = "gzip" if kind in ("simplecache", "filecache") else None
    inner, folder = (DirFileSystem(run, fs), "") if is_wrapped else (fs, f"{run}/")
    cache = fsspec.filesystem(kind, fs=inner, cache_storage=str(tmp_path), compression=codec)
    for _ in range(2):
        with pytest.raises(chunkcast.BadInput, match="decompresses" if codec else "simplecache"):
            cache.open(f"{folder}a")
    if not is_wrapped:
        with pytest.raises(chunkcast.BadInput, match="NOT stored"):
            cache.pipe_file(f"{run}/zarr.json", b"{}")
    assert fs.find(run) == [f"{run}/a"]


def test_a_put_within_a_caches_read_stores_its_source_and_keeps_it(
    fs, cache, run, tmp_path, monkeypatch
):
    def save_and_download(*arguments):
        fs.put([str(tmp_path / "result")], [f"{run}/result"])
        download(*arguments)

    download = chunkcast.Client.download
    monkeypatch.setattr(chunkcast.Client, "download", save_and_download)
    (tmp_path / "result").write_bytes(b"hours of work")
    fs.pipe(f"{run}/input", b"x")
    assert cache.open(f"{run}/input").read() == b"x"
    assert fs.cat(f"{run}/result") == (tmp_path / "result").read_bytes()


@pytest.mark.parametrize("question", ["exists", "isfile"])
def test_a_cache_takes_no_outage_for_absence(fs, cache, run, monkeypatch, question):
    def fail_twice(*arguments):
        if next(calls) < 2:
            raise chunkcast.Unavailable("the servers are away")
        return connection(*arguments)

    fs.pipe(f"{run}/a", b"x")
    connection, calls = chunkcast.Client._open, itertools.count()
    monkeypatch.setattr(chunkcast.Client, "_open", fail_twice)
    with pytest.warns(RuntimeWarning, match="waiting"):
        assert getattr(cache, question)(f"{run}/a")


def test_a_read_that_failed_leaves_no_zeros_in_the_files_own_cache(fs, run, monkeypatch):
    def fail_once(*arguments):
        if not next(calls):
            raise chunkcast.Unavailable("the servers are away")
        return get(*arguments)

    fs.pipe(f"{run}/a", b"pixels")
    get, calls = chunkcast.Client.get, itertools.count()
    monkeypatch.setattr(chunkcast.Client, "get", fail_once)
    with fs.open(f"{run}/a", cache_type="mmap") as file:
        with pytest.raises(chunkcast.Unavailable):
            file.read(3)
        assert file.read(3) == b"pix"


@contextmanager
def fails_as_it_is_left():
    yield
    raise EOFError


@pytest.mark.parametrize("route", ["url", "text url", "urls", "callback", "wrapper"])
def test_a_stack_whose_later_context_fails_stores_nothing(fs, client, run, route):
    with pytest.raises((EOFError, chunkcast.BadInput)), ExitStack() as stack:
        if route == "callback":
            stack.callback((file := fs.open(f"{run}/a", "wb")).close)
        elif route == "wrapper":
            file = stack.enter_context(io.TextIOWrapper(fs.open(f"{run}/a", "wb"))).buffer
        elif route == "urls":
            urls = fsspec.open_files([f"chunkcast://{run}/a"], "wb", client=client)
            (file,) = stack.enter_context(urls)
        else:
            file = stack.enter_context(opened(client, f"{run}/a", "wb" if route == "url" else "w"))
        stack.enter_context(fails_as_it_is_left())
        file.write("half" if route == "text url" else b"half")
    assert not fs.exists(run)


def test_a_text_file_that_is_told_to_buffer_keeps_its_end(fs, run):
    with fs.open(f"{run}/a", "w") as file:
        file.reconfigure(write_through=False)
        file.write("the end")
    assert fs.cat(f"{run}/a") == b"the end"


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_an_archive_that_only_a_finalizer_would_close_is_not_stored(fs, client, run):
    with pytest.raises(chunkcast.BadInput, match="zipfile"):
        opened(client, f"{run}/a.zip", chain="zip://peaks::", zip={"mode": "w"})
    archive = fsspec.filesystem("zip", fo=fs.open(f"{run}/b.zip", "wb"), mode="w")
    archive.pipe_file("peaks", b"half")
    del archive
    gc.collect()
    assert not fs.exists(run)


def test_a_finalizer_can_write_a_file_of_its_own(fs, run):
    class Report:
        def __del__(self):
            fs.pipe(f"{run}/report", b"x")

    Report()
    assert fs.exists(f"{run}/report")


def test_a_wrappers_transaction_is_refused(fs, run):
    within = DirFileSystem(run, fs)
    with pytest.raises(chunkcast.BadInput, match="transaction"), within.transaction:
        within.pipe("a", b"x")
    within.pipe("b", b"x")
    assert fs.find(run) == [f"{run}/b"]


def test_a_compressed_url_can_be_written_again_later(client, run, monkeypatch):
    for second in 1, 2:
        monkeypatch.setattr(gzip, "time", SimpleNamespace(time=lambda second=second: second))
        with opened(client, f"{run}/a", compression="gzip") as file:
            file.write(b"whole")
    assert gzip.decompress(client.get(f"{run}/a")) == b"whole"


def test_dask_stores_no_first_partition_as_a_single_file(fs, client, run):
    """Only its name is needed of `dask.dataframe`, which the tests do not install."""
    dask = {"__name__": "dask.dataframe.io.csv", "fsspec": fsspec}
    exec("def to_csv(url, dfs, single_file, **options): fsspec.open(url, 'wt', **options)", dask)
    with pytest.raises(chunkcast.BadInput, match="single_file"):
        dask["to_csv"](f"chunkcast://{run}/a", [1, 2], True, client=client)
    dask["to_csv"](f"chunkcast://{run}/a", [1], True, client=client)


def test_a_draft_can_be_copied_into_a_caches_folder(fs, cache, run, tmp_path):
    with fs.transaction:
        fs.pipe(f"{run}/a", b"draft")
        fs.get_file(f"{run}/a", str(tmp_path / "cache/mine"))
    assert (tmp_path / "cache/mine").read_bytes() == b"draft"
