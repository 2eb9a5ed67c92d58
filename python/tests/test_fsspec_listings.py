"""What fsspec cannot list, and which cluster it lists."""

import pickle

import fsspec
import pytest
from fsspec.generic import rsync

import chunkcast


@pytest.fixture
def fs(client, monkeypatch):
    monkeypatch.setenv("CHUNKCAST_CLUSTER", client._settings.cluster)
    return fsspec.filesystem("chunkcast")


def test_a_mirror_keeps_a_retired_run(fs, client, run, tmp_path):
    fs.pipe({f"{run}/old/0": b"old", f"{run}/new/0": b"new"})
    rsync(f"chunkcast://{run}", f"file://{tmp_path}", delete_missing=True)
    client.retire(f"{run}/old")
    with pytest.raises(chunkcast.Retired, match=f"{run}/old"):
        rsync(f"chunkcast://{run}", f"file://{tmp_path}", delete_missing=True)
    assert (tmp_path / "old/0").read_bytes() == b"old"
    assert fs.find(run) == fs.glob(f"{run}/*/0") == [f"{run}/new/0"]
    (tmp_path / "old").rename(tmp_path / "newer")
    rsync(f"file://{tmp_path}", f"chunkcast://{run}")
    assert fs.cat(f"{run}/newer/0") == b"old"


@pytest.mark.parametrize("name", ["/1", "./1", "../1"])
def test_an_id_that_is_no_path_is_not_left_out_in_silence(fs, client, run, name):
    with pytest.raises(chunkcast.BadInput):
        fs.pipe(f"{run}/{name}", b"odd")
    client.put(f"{run}/{name}", b"odd")
    client.put(f"{run}/1", b"plain")
    with pytest.raises(chunkcast.BadInput, match="not paths"):
        fs.find(run)
    with pytest.warns(RuntimeWarning, match="not paths"):
        assert fs.ls(run, detail=False) == [f"{run}/1"]


def test_a_pickled_file_system_keeps_its_cluster(fs, run, monkeypatch, tmp_path):
    fs.pipe(f"{run}/0", b"frame")
    pickled = pickle.dumps(fs)
    monkeypatch.setenv("CHUNKCAST_CLUSTER", str(tmp_path / "another.toml"))
    assert pickle.loads(pickled).cat(f"{run}/0") == b"frame"
    assert pickle.loads(pickled) == fs


def test_a_folder_with_only_its_marker_is_empty(fs, client, run, tmp_path):
    for id, data in [("a", b"a"), ("empty/", b""), ("z/", b""), ("z/f", b"f")]:
        client.put(f"{run}/{id}", data)
    assert fs.isdir(f"{run}/empty")
    assert fs.ls(f"{run}/empty") == []
    assert fs.ls(f"{run}/z", detail=False) == [f"{run}/z/f"]
    fs.get(run, str(tmp_path / "copy"), recursive=True)
    assert (tmp_path / "copy/empty").is_dir()
    assert (tmp_path / "copy/z/f").read_bytes() == b"f"


def test_a_page_that_ends_among_hidden_parts_hides_no_folder(fs, client, run):
    """A page has 4,096 records, and the parts of a large file sort before most names."""
    with client.writer() as writer:
        for number in range(4095):
            writer.put(f"{run}/a/{number}", b"")
    client.put(f"{run}/b/large", bytes(70 << 20), timeout=240)
    assert fs.ls(run, detail=False) == [f"{run}/a", f"{run}/b"]


def test_bytes_under_a_folders_name_are_not_left_out_in_silence(fs, client, run, tmp_path):
    client.put(f"{run}/dark/", b"frame")
    with pytest.raises(chunkcast.BadInput, match=f"'{run}/dark/' are not paths"):
        fs.get(run, str(tmp_path), recursive=True)


def test_a_folder_cannot_be_opened(fs, client, run):
    for id in "marked/", "scan/0":
        client.put(f"{run}/{id}", b"")
    for name in "marked", "scan":
        with pytest.raises(FileNotFoundError):
            fs.open(f"{run}/{name}")
