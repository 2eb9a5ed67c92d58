import gzip
import io
import json
import multiprocessing
import os
import pickle
import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import numpy as np
import pytest

import chunkcast
from chunkcast import _native, _sources


@pytest.mark.parametrize("size", [0, 1, 9001, 4_000_000])
def test_what_is_put_is_read_back(client, run, size):
    data = os.urandom(size)
    placement = client.put(f"{run}/0", data)
    assert len(set(placement.holders)) == 3
    assert client.get(f"{run}/0") == data


def test_a_client_can_do_without_multicast(cluster, run):
    with cluster.connect(transport="fanout") as client:
        client.put(f"{run}/0", b"frame")
        assert client.get(f"{run}/0") == b"frame"


def test_the_command_and_the_package_agree(cluster, client, run):
    cluster.command("put", f"{run}/0", "-", "--timeout", 60, input=b"from the shell")
    assert client.get(f"{run}/0") == b"from the shell"
    said, record = (
        json.loads(cluster.command("locate", f"{run}/0", "--json")),
        client.locate(f"{run}/0"),
    )
    assert chunkcast.Record(**{**said, "holders": tuple(said["holders"])}) == record


def test_arrays_of_any_layout_are_stored_in_c_order(client, run):
    image = np.arange(60 * 80, dtype="<u2").reshape(60, 80)
    fields = np.ones(4, [("Offset", "<u4"), ("gain", "<f4")])
    layouts = [image, image.T, image[::-2, 3::5], image.astype(">f8"), image[:0], fields]
    for index, array in enumerate(layouts):
        client.put(f"{run}/{index}", array)
        back = np.frombuffer(client.get(f"{run}/{index}"), array.dtype).reshape(array.shape)
        assert np.array_equal(back, array)
    for data in [bytearray(b"ace"), memoryview(b"abcdef")[::2]]:
        client.put(f"{run}/buffer", data)
    assert client.get(f"{run}/buffer") == b"ace"


@pytest.mark.parametrize("data", ["text", 7, None, [1, 2], np.array([{}, {}])])
def test_what_has_no_bytes_is_refused(client, run, data):
    with pytest.raises(TypeError):
        client.put(f"{run}/0", data)


def test_each_error_has_its_exception(cluster, client, run):
    client.put(f"{run}/0", b"first")
    client.put(f"{run}/0", b"first")
    with pytest.raises(chunkcast.Conflict, match="choose another ID"):
        client.put(f"{run}/0", b"second")
    with pytest.raises(chunkcast.NotFound):
        client.get(f"{run}/1")
    with cluster.connect(key=cluster.folder / "keys/reader.key") as reader:
        assert reader.get(f"{run}/0") == b"first"
        with pytest.raises(chunkcast.Denied):
            reader.put(f"{run}/1", b"")
    with pytest.raises(chunkcast.Closed):
        reader.get(f"{run}/0")
    client.retire(run)
    with pytest.raises(chunkcast.Retired):
        client.get(f"{run}/0")


def test_bad_input_names_the_remedy(cluster, client, run, tmp_path, monkeypatch):
    monkeypatch.delenv("CHUNKCAST_CLUSTER", raising=False)
    for words, call in {
        "name the chunk": lambda: client.put("", b""),
        "choose another": lambda: client.put(f"{run}/.chunkcast-part-1", b""),
        "shorten it": lambda: list(client.list("x" * 300)),
        "seconds": lambda: client.get(f"{run}/0", timeout=float("nan")),
        "a cursor": lambda: client.follow(run, start="latest"),
        "CHUNKCAST_CLUSTER": lambda: chunkcast.Client(),
        "none.toml": lambda: chunkcast.Client(tmp_path / "none.toml"),
        "fanout": lambda: cluster.connect(transport="pigeon"),
        "rate_limit_mbit": lambda: cluster.connect(rate_limit_mbit=0),
    }.items():
        with pytest.raises(chunkcast.BadInput, match=words):
            call()


def test_an_exception_keeps_its_details_between_processes():
    error = pickle.loads(pickle.dumps(chunkcast.CursorTooOld("too old", 17)))
    assert (str(error), error.oldest) == ("too old", 17)


def test_the_environment_names_the_cluster(cluster, monkeypatch):
    monkeypatch.setenv("CHUNKCAST_CLUSTER", str(cluster.file))
    client, deadline = chunkcast.Client(timeout=60), time.monotonic() + 60
    # Only a leader knows of all servers, and a loaded machine can bring an election at any time.
    while (status := client.status()).short_of_copies is None and time.monotonic() < deadline:
        time.sleep(0.05)
    assert sorted(status.servers_up + status.servers_down) == [f"server:{n}" for n in range(8)]


def test_a_listing_runs_past_its_first_page(client, run):
    ids = [f"{run}/{index:06}" for index in range(4200)]
    with client.writer() as writer:
        for id in [*ids, f"{run}0/other"]:
            writer.put(id, b"x")
    assert [record.id for record in client.list(f"{run}/")] == ids
    assert [record.id for record in client.list(f"{run}/", after=ids[-3])] == ids[-2:]


def test_following_gives_each_chunk_once_and_resumes(client, run):
    client.put(f"{run}/b", b"")
    everything, only_new = client.follow(f"{run}/"), client.follow(f"{run}/", start="newest")
    client.put(f"{run}0/other", b"")
    client.put(f"{run}/a", b"")
    first, second = next(everything), next(everything)
    assert (first.id, second.id) == (f"{run}/b", f"{run}/a")
    assert next(only_new) == second
    assert next(client.follow(f"{run}/", start=first.cursor)) == second
    assert everything.poll(0.1) is None
    assert everything.cursor == second.cursor


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_forked_child_is_told_to_follow_anew(cluster, client, run):
    follower = client.follow(run)

    def child():
        with pytest.raises(chunkcast.Closed, match="fork"):
            follower.poll()
        client.close()
        cluster.connect().put(f"{run}/0", b"from the child")

    process = multiprocessing.get_context("fork").Process(target=child, daemon=True)
    process.start()
    process.join()
    assert process.exitcode == 0
    assert client.get(f"{run}/0") == b"from the child"


def test_status_without_a_leader_does_not_say_that_no_copy_is_missing(own_cluster):
    with own_cluster.connect() as client:
        voters = [it["name"] for it in own_cluster.servers() if it["voter"] and not it["leader"]]
        own_cluster.dev("fault", "kill", ",".join(voters[:3]))
        while (status := client.status()).leader is not None:
            pass
        assert status.short_of_copies is None


def test_a_file_larger_than_a_chunk_goes_in_and_comes_out(client, run, tmp_path):
    id, data = f"{run}/movie", os.urandom((64 << 20) + 1)
    (tmp_path / "in").write_bytes(data)
    client.upload(id, tmp_path / "in")
    client.put(id, data)
    assert [(record.id, record.size) for record in client.list(run)] == [(id, len(data))]
    assert next(client.follow(run)).id == id
    assert client.get(id) == data
    middle = slice((8 << 20) - 3, (16 << 20) + 5)
    assert b"".join(client.stream(id, middle.start, middle.stop)) == data[middle]
    client.download(id, tmp_path / "out")
    assert (tmp_path / "out").read_bytes() == data


def test_an_upload_that_breaks_off_leaves_no_file(client, run):
    class Breaking(io.BytesIO):
        def read(self, size):
            return super().read(size) or 1 / 0

    with pytest.raises(ZeroDivisionError):
        client.upload(f"{run}/movie", Breaking(bytes(80 << 20)))
    assert list(client.list(run)) == []


@pytest.mark.parametrize("change", ["grows", "is rewritten", "is rewritten and keeps its time"])
def test_a_file_that_changes_while_it_is_read_is_refused(client, run, tmp_path, change):
    path = tmp_path / "movie"
    path.write_bytes(bytes(9 << 20))
    os.utime(path, (1, 1))

    class Changing(io.FileIO):
        def read(self, size):
            is_first, data = self.tell() == 0, super().read(size)
            if is_first:
                with open(path, "ab" if change == "grows" else "r+b") as file:
                    file.write(b"new")
                if "keeps" in change:
                    os.utime(path, (1, 1))
            return data

    with Changing(path) as source, pytest.raises(chunkcast.BadInput, match="changed"):
        client.upload(f"{run}/movie", source)
    client.upload(f"{run}/movie", path)
    assert client.get(f"{run}/movie") == path.read_bytes()


def test_a_file_whose_writer_only_pauses_is_refused(client, run, tmp_path):
    path = tmp_path / "movie"
    with open(path, "wb", buffering=0) as writer:
        writer.write(b"half")
        with pytest.raises(chunkcast.BadInput, match="open for writing"):
            client.upload(f"{run}/movie", path)
        writer.write(b", and the rest")
    client.upload(f"{run}/movie", path)
    assert client.get(f"{run}/movie") == b"half, and the rest"


def test_each_file_whose_writers_cannot_be_seen_waits_whatever_its_date_and_threads_wait_together(
    client, run, tmp_path, monkeypatch
):
    paths = [tmp_path / str(n) for n in range(40)]
    for path in paths:
        path.write_bytes(b"frame")
        os.utime(path, (0, 0))

    def seconds_to_upload(path):
        began = time.monotonic()
        client.upload(f"{run}/{path.name}", path)
        return time.monotonic() - began

    with open(os.devnull, "rb") as no_leases, ThreadPoolExecutor(len(paths)) as threads:
        ask = _native.is_still_written
        monkeypatch.setattr(
            _sources, "is_still_written", lambda _, since: ask(no_leases.fileno(), since)
        )
        assert seconds_to_upload(paths[0]) >= 2
        began = time.monotonic()
        assert min(threads.map(seconds_to_upload, paths[1:-1])) >= 2
        assert time.monotonic() - began < 2 * len(paths[1:-1])
        paths[-1].write_bytes(b"a frame that has grown meanwhile")
        assert seconds_to_upload(paths[-1]) >= 2


@pytest.fixture
def mapped_file(tmp_path, monkeypatch):
    """Its writer cannot be seen, changes none of its times, and writes during a wait of 2 s."""
    path = tmp_path / "movie"
    path.write_bytes(bytes(16))
    os.utime(path, (1, 1))
    with open(os.devnull, "rb") as no_leases:

        def is_still_written(_, since):
            began = time.monotonic()
            answer = _native.is_still_written(no_leases.fileno(), since)
            if time.monotonic() - began > 1.9:
                path.write_bytes(os.urandom(16))
                os.utime(path, (1, 1))
            return answer

        monkeypatch.setattr(_sources, "is_still_written", is_still_written)
        yield path


def test_a_mapped_file_is_watched_after_a_slow_read_and_again_on_a_retry(client, run, mapped_file):
    class Slow(io.FileIO):
        seconds = 2

        def read(self, size):
            time.sleep(self.seconds)
            self.seconds = 0
            return super().read(size)

    with Slow(mapped_file) as source, pytest.raises(chunkcast.BadInput, match="changed"):
        client.upload(f"{run}/movie", source)
    time.sleep(0.1)
    with pytest.raises(chunkcast.BadInput, match="changed"):
        client.upload(f"{run}/movie", mapped_file)


def test_a_mapped_file_is_refused_although_another_in_its_folder_has_waited(
    client, run, mapped_file
):
    (finished := mapped_file.with_name("frame")).write_bytes(b"frame")
    client.upload(f"{run}/frame", finished)
    with pytest.raises(chunkcast.BadInput, match="changed"):
        client.upload(f"{run}/movie", mapped_file)


# Known issue: until its next write, this file cannot be told from a finished one.
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no writer can be seen")
def test_a_file_whose_writer_closes_it_between_writes_is_refused(client, run, tmp_path):
    (tmp_path / "movie").write_bytes(b"half")
    with pytest.raises(chunkcast.BadInput):
        client.upload(f"{run}/movie", tmp_path / "movie")


def test_an_open_file_is_uploaded_from_where_it_stands(client, run, tmp_path):
    with open(tmp_path / "frame", "w+b") as file:
        file.write(b"head, frame")
        file.seek(6)
        client.upload(f"{run}/0", file)
    (tmp_path / "packed").write_bytes(gzip.compress(b"frame"))
    with gzip.open(tmp_path / "packed") as file:
        client.upload(f"{run}/1", file)
    assert client.get(f"{run}/0") == client.get(f"{run}/1") == b"frame"


def test_a_pickled_client_connects_anew_with_the_same_key(cluster, client, run):
    client.put(f"{run}/0", b"frame")
    with cluster.connect(key=cluster.folder / "keys/reader.key") as reader:
        pickled = pickle.dumps(reader)
    with pickle.loads(pickled) as copy:
        assert copy.get(f"{run}/0") == b"frame"
        with pytest.raises(chunkcast.Denied):
            copy.put(f"{run}/1", b"")


def test_a_put_that_meets_a_conflict_and_a_locate_end_by_their_timeouts(own_cluster):
    """Each is several calls, and the path is so long that time runs out in a later one."""
    with own_cluster.connect() as client:
        client.put("run/a", bytes(261))  # Of a manifest's size, so it must be read to be located.
    own_cluster.dev("down")
    relay = own_cluster.folder / "relay.toml"
    relay.write_text(re.sub(r"(?m)^delay_us = .*", "delay_us = 100000", relay.read_text()))
    own_cluster.dev("up")

    def took(call, timeout):
        began = time.monotonic()
        with suppress(chunkcast.Conflict, chunkcast.Busy, chunkcast.Unavailable):
            call(timeout=timeout)
        return time.monotonic() - began

    with own_cluster.connect() as client:
        client.put("run/b", b"")
        for call in partial(client.put, "run/a", b"other"), partial(client.locate, "run/a"):
            # A loaded machine can make any call late, but none early.
            timeout = min(took(call, 60) for _ in range(3)) - 0.2
            assert any(took(call, timeout) < timeout + 0.1 for _ in range(20))
