"""A listed record reads as its ID does, however old it is."""

import dataclasses
import json
import os
import pickle
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE, Cluster

import chunkcast


def test_records_read_as_their_ids_do(client: chunkcast.Client, run: str) -> None:
    files = {run: b"in no run", f"{run}/empty": b"", f"{run}/inner/large": os.urandom(70 << 20)}
    files |= {f"{run}/{index:03}": bytes([index]) * 5000 for index in range(50)}
    for id, data in files.items():
        client.put(id, data)
    records = list(client.list(run))
    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(client.get, records)) == [files[id] for id in sorted(files)]
    frame = records[1]
    for same in [pickle.loads(pickle.dumps(frame)), client.locate(frame.id)]:
        assert same == frame
        assert client.get(same) == files[frame.id]
    assert json.loads(json.dumps(dataclasses.asdict(frame)))["id"] == frame.id


def test_a_run_is_retired_as_soon_as_the_call_returns(client: chunkcast.Client, run: str) -> None:
    for attempt in range(20):
        client.put(f"{run}/{attempt}/frame", b"bytes")
        [record] = client.list(f"{run}/{attempt}/")
        assert client.get(record) == b"bytes"
        client.retire(run if attempt == 19 else f"{run}/{attempt}")
        with pytest.raises(chunkcast.Retired):
            client.get(record)


def test_a_chunk_is_found_after_all_its_copies_have_moved(own_cluster: Cluster, run: str) -> None:
    with own_cluster.connect() as client:
        client.put(f"{run}/frame", b"bytes")
        [record] = client.list(f"{run}/")
        for holder in record.holders:
            own_cluster.command("drain", holder)
        deadline = time.monotonic() + PATIENCE
        while set(client.locate(record.id).holders) & set(record.holders):
            assert time.monotonic() < deadline
            time.sleep(0.1)
        for holder in record.holders:
            own_cluster.dev("fault", "kill", holder)
        assert client.get(record) == b"bytes"


def test_a_range_is_the_same_by_id_and_by_record(client: chunkcast.Client, run: str) -> None:
    for size in [0, 261, 4_000_000, 70 << 20]:
        data = os.urandom(size)
        client.put(f"{run}/{size}", data)
        [record] = client.list(f"{run}/{size}")
        for name in [record, record.id]:
            for offset, length in [(0, 8), (5, 0), (size // 2, 4000), (size, 1), (2**70, 2**70)]:
                assert client.get(name, offset, length) == data[offset : offset + length]
            assert client.get(name, max(0, size - 9)) == data[-9:]
            with pytest.raises(chunkcast.BadInput):
                client.get(name, -1)
