import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import chunkcast


def test_the_caller_may_reuse_its_array_at_once(client, run):
    frame = np.empty((256, 256), np.uint32)
    # A view that is read-only can change all the same.
    view = frame.view()
    view.flags.writeable = False
    with client.writer() as writer:
        for index in range(40):
            frame[:] = index
            writer.put(f"{run}/{index}", view if index % 2 else frame)
        frame[:] = 999
    assert writer.progress == chunkcast.Progress(40, 0, 0, 0)
    for index in range(40):
        assert (np.frombuffer(client.get(f"{run}/{index}"), np.uint32) == index).all()


def test_threads_share_one_bound(client, run):
    def put(index):
        writer.put(f"{run}/{index}", bytes([index]) * 1000)
        return writer.progress.buffered_bytes

    with client.writer(buffer_bytes=3500) as writer, ThreadPoolExecutor(8) as pool:
        assert max(pool.map(put, range(60))) <= 3000
        writer.put(f"{run}/larger-than-the-buffer", bytes(10_000))
    assert len(list(client.list(f"{run}/"))) == 61
    with pytest.raises(chunkcast.Closed):
        put(61)


def test_a_failed_frame_comes_back_once_and_spoils_no_other(client, run):
    client.put(f"{run}/1", b"taken")
    with client.writer() as writer:
        for index in range(3):
            writer.put(f"{run}/{index}", np.full(4, index, np.uint8))
        with pytest.raises(chunkcast.WriteFailed, match="conflict") as failure:
            writer.flush()
    [frame] = failure.value.frames
    assert (frame.id, frame.data, type(frame.error)) == (f"{run}/1", b"\1" * 4, chunkcast.Conflict)
    assert writer.progress == chunkcast.Progress(2, 0, 0, 0)


def test_failed_frames_keep_their_room_until_they_are_collected(client, run):
    client.put(f"{run}/0", b"taken")
    with client.writer(buffer_bytes=100) as writer:
        writer.put(f"{run}/0", bytes(100))
        with pytest.raises(chunkcast.BufferFull, match="take_failed"):
            writer.put(f"{run}/1", bytes(100))
        assert [frame.id for frame in writer.take_failed()] == [f"{run}/0"]
        writer.put(f"{run}/1", bytes(100))


def test_an_exception_in_the_block_throws_no_frame_away(client, run):
    with pytest.raises(KeyboardInterrupt), client.writer() as writer:
        for index in range(20):
            writer.put(f"{run}/{index}", bytes(100_000))
        raise KeyboardInterrupt
    assert len(list(client.list(f"{run}/"))) == 20


def test_an_outage_fills_the_buffer_and_loses_nothing(own_cluster):
    client = own_cluster.connect(host="writer:0")
    follower = client.follow("run/")
    frames = {f"run/{index}": os.urandom(1000) for index in range(4)}
    patient, hasty = client.writer(buffer_bytes=4000), client.writer(timeout=1)
    abandoned, forgotten = client.writer(), client.writer()

    own_cluster.dev("fault", "partition", "writer:0")
    for id, data in frames.items():
        for writer in (patient, hasty, abandoned, forgotten):
            writer.put(id, data)
    for wait in (0, 0.2):
        with pytest.raises(chunkcast.BufferFull):
            patient.put("run/too-many", b"x", wait=wait)
    with pytest.raises(chunkcast.WriteFailed) as failure:
        hasty.close()
    assert {frame.id: frame.data for frame in failure.value.frames} == frames
    assert all(isinstance(frame.error, chunkcast.Transient) for frame in failure.value.frames)
    assert {frame.id: frame.data for frame in abandoned.abandon()} == frames
    its_books = forgotten._native
    with pytest.warns(RuntimeWarning, match="4 frames unacknowledged"):
        del forgotten, writer
    with pytest.raises(chunkcast.NoMajority):
        client.put("run/single", b"")
    with pytest.raises(chunkcast.Transient):
        follower.poll()

    own_cluster.dev("heal")
    patient.close()
    # A writer that was dropped goes on sending.
    its_books.settle()
    assert its_books.progress() == (4, 0, 0, 0)
    assert {id: client.get(id) for id in frames} == frames
    assert {next(follower).id for _ in frames} == set(frames)
