"""Parts of frames, open files, `asyncio`, and a run's life from Python."""

import asyncio
import pickle
import random

import fsspec
import numpy as np
import pytest

import chunkcast
from chunkcast._blocks import Blocks
from chunkcast.aio import AsyncClient
from chunkcast.array import open_array

KEYS = np.s_[:, 3], np.s_[1:, -1, 5], np.s_[[3, 0], 2:7], np.s_[2, 6:1:-2], np.s_[:, 1, 2:4, ...]
KEYS += np.s_[:, 5:5], np.s_[:, :, 1], np.s_[:, ::-1], np.s_[:, None, 1], np.s_[0, np.int8(1), 0]


def frames_of(*shape):
    return np.random.default_rng(0).integers(0, 1 << 16, shape, "uint16")


@pytest.mark.parametrize("modules", [1, 8])
def test_rows_of_a_series_are_numpys(client, run, modules):
    pixels = frames_of(4, 8, 9, 10)
    shape = pixels.shape[1 + (modules > 1) :]
    series = chunkcast.Series.create(client, run, shape=shape, dtype="uint16", modules=modules)
    with series.writer() as writer:
        for number, frame in enumerate(pixels):
            for module, part in enumerate(frame if modules > 1 else [frame]):
                writer.put(number, part, module=module)
    for key in KEYS:
        assert np.array_equal(series.array()[key], pixels[key]), key
    with pytest.raises(chunkcast.BadInput):
        series.read_into([0], bytearray(2), module=0, offset=pixels[0].nbytes // modules - 1)


def test_rows_of_a_run_are_fetched_alone_and_only_from_true_frames(client, run, monkeypatch):
    pixels = frames_of(4, 8, 9, 1000)
    for number, frame in enumerate(pixels):
        client.put(f"{run}/{number}", frame)
    client.put(f"{run}/5", pixels[0].tobytes() + b"!")
    array = open_array(client, run, shape=pixels.shape[1:], dtype="uint16", frames=4)
    for key in KEYS:
        assert np.array_equal(array[key], pixels[key]), key
    monkeypatch.delattr(chunkcast.Client, "get_many_into")
    array = open_array(client, run, shape=pixels.shape[1:], dtype="uint16")
    assert np.array_equal(array[:4, 3], pixels[:, 3])
    with pytest.raises(chunkcast.MissingFrames):
        array[4, 3]
    with pytest.raises(chunkcast.BadInput, match="is not a frame"):
        array[5, 3]


def test_a_reader_in_order_makes_few_requests_and_wastes_little():
    data, fetched = bytes(range(256)) * 250_000, []
    cache = Blocks(65_536, lambda a, b: fetched.append(b - a) or data[a:b], len(data))
    for at in range(0, 40_000_000, 16_000):
        assert cache._fetch(at, at + 16_000) == data[at : at + 16_000]
        cache._fetch(0, 10)
    assert len(fetched) < 40 and sum(fetched) < 1.2 * 40_000_000


def test_an_open_file_in_parts_reads_anywhere_until_it_is_retired(client, run):
    data = frames_of(35 << 20).tobytes()
    client.put(f"{run}/file", data)
    opened = fsspec.filesystem("chunkcast", client=client).open(f"{run}/file")
    places = [(8 << 20) - 9, len(data) - 9, *random.Random(0).sample(range(20 << 20), 20)]
    for file in (opened, pickle.loads(pickle.dumps(opened))):
        for at, count in zip(places, [100, 30_000, 200_000] * 8, strict=False):
            assert (file.seek(at), file.read(count)) == (at, data[at : at + count])
    client.retire(run)
    opened.seek(50 << 20)
    with pytest.raises(chunkcast.Retired):
        opened.read(1)


def test_a_run_is_sealed_archived_and_evicted(client, run, tmp_path):
    client.put(f"{run}/scan/0", b"frame")
    with pytest.raises(chunkcast.BadInput, match="has no archive"):
        client.evict(f"{run}/scan")
    client.seal(f"{run}/scan")
    with pytest.raises(chunkcast.Sealed):
        client.put(f"{run}/scan/1", b"late")
    client.archive(f"{run}/scan", tmp_path)
    assert (tmp_path / run / "scan/0").read_bytes() == b"frame"
    client.evict(f"{run}/scan", system_disk=True)
    assert (client.runs(run)[0].state, client.get(f"{run}/scan/0")) == ("evicted", b"frame")


def test_asyncio_writes_follows_and_reads_while_a_follower_waits(cluster, run):
    ids = [f"{run}/{number:03}" for number in range(100)]

    async def program():
        async with AsyncClient(cluster.file, timeout=60) as client:
            commits = client.follow(f"{run}/")
            first = asyncio.ensure_future(anext(commits))
            frame, puts = np.zeros(1, "uint8"), []
            for frame[0], id in enumerate(ids):  # noqa: B007
                puts.append(client.put(id, frame))
            await asyncio.gather(*puts)
            followed = [await first] + [await anext(commits) for _ in ids[1:]]
            assert sorted(it.id for it in followed) == ids
            records = [it async for it in client.list(f"{run}/")]
            assert b"".join(await asyncio.gather(*map(client.get, records))) == bytes(range(100))
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(anext(commits), 0.01)
            with pytest.raises(chunkcast.NotFound):
                await client.locate(f"{run}/absent")
        with pytest.raises(chunkcast.Closed):
            await client.status()

    asyncio.run(program())
