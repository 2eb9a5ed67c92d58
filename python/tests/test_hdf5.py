import io

import h5py
import hdf5plugin
import numpy as np
import pytest

import chunkcast
from chunkcast.hdf5 import Exported, export

# Several bitshuffle blocks, a short last one, and pixels left over.
SHAPE = (101, 131)


def images(count, dtype="<u2"):
    return np.random.default_rng(1).poisson(3, (count, *SHAPE)).astype(dtype)


def compress(image):
    """With another block size than the file's filter has, which recompressing would show."""
    with h5py.File(io.BytesIO(), "w") as file:
        options = hdf5plugin.Bitshuffle(nelems=1024, cname="lz4")
        data = file.create_dataset("frame", data=image, chunks=image.shape, **options)
        return data.id.read_direct_chunk((0, 0))[1]


def write(client, run, frames: dict):
    with client.writer() as writer:
        for name, frame in frames.items():
            writer.put(f"{run}/{name}", frame)


@pytest.mark.parametrize("dtype", ["<u2", ">i4", "<f4"])
def test_a_nexus_reader_finds_the_same_pixels(client, run, tmp_path, dtype):
    pixels, path = images(12, dtype), tmp_path / "run.nxs"
    # Unpadded, so that the order of IDs is not the order of frames.
    write(client, run, {**dict(enumerate(pixels)), "end": b"12"})
    assert export(client, run, path, frames=12, shape=SHAPE, dtype=dtype) == Exported(12, [], 1)
    with h5py.File(path) as file:
        entry = file[file.attrs["default"]]
        plot = entry[entry.attrs["default"]]
        assert (entry.attrs["NX_class"], plot.attrs["NX_class"]) == ("NXentry", "NXdata")
        assert np.array_equal(plot[plot.attrs["signal"]], pixels)
        assert plot["data"] == entry["instrument/detector/data"]
    with pytest.raises(FileExistsError):
        export(client, run, path, frames=12, shape=SHAPE, dtype=dtype)


@pytest.mark.parametrize("dtype", ["u1", "<u2", "<u4"])
def test_compressed_frames_pass_through_untouched(client, run, tmp_path, dtype):
    pixels, path = images(5, dtype), tmp_path / "run.nxs"
    frames = [compress(image) for image in pixels]
    write(client, run, dict(enumerate(frames)))
    export(client, run, path, frames=5, shape=SHAPE, dtype=dtype, encoding="bslz4")
    with h5py.File(path) as file:
        data = file["entry/data/data"]
        assert np.array_equal(data, pixels)
        assert [data.id.read_direct_chunk((n, 0, 0))[1] for n in range(5)] == frames


def test_missing_frames_are_refused_or_marked(client, run, tmp_path):
    pixels, path = images(9), tmp_path / "run.nxs"
    write(client, run, {n: compress(pixels[n]) for n in [2, 3, 6, 7]})
    form = {"frames": range(1, 9), "shape": SHAPE, "dtype": "<u2", "encoding": "bslz4"}
    with pytest.raises(chunkcast.MissingFrames, match=r"4 frames \(1, 4-5, 8\)") as refusal:
        export(client, run, path, **form)
    assert not path.exists()

    exported = export(client, run, path, **form, missing="mark")
    assert exported.gaps == refusal.value.gaps == [range(1, 2), range(4, 6), range(8, 9)]
    pixels[[1, 4, 5, 8]] = 0xFFFF
    with h5py.File(path) as file:
        assert list(file["entry/data/frame_number"]) == list(range(1, 9))
        assert list(file["entry/data/frame_present"]) == [0, 1, 1, 0, 0, 1, 1, 0]
        assert np.array_equal(file["entry/data/data"], pixels[1:])


@pytest.mark.parametrize(
    ("encoding", "name", "spoil"),
    [
        ("raw", "1", lambda image: image[1:]),
        ("raw", "00", lambda image: image),
        ("bslz4", "1", lambda image: image),
        ("bslz4", "1", lambda image: compress(image)[:-100]),
        ("bslz4", "1", lambda image: compress(image.astype("<u4"))),
        ("bslz4", "1", lambda image: b""),
    ],
)
def test_a_frame_that_does_not_fit_leaves_no_file(client, run, tmp_path, encoding, name, spoil):
    [image] = images(1)
    write(client, run, {0: image if encoding == "raw" else compress(image), name: spoil(image)})
    with pytest.raises(chunkcast.BadInput, match=f"{run}/{name}"):
        export(client, run, tmp_path / "x", frames=2, shape=SHAPE, dtype="<u2", encoding=encoding)
    assert list(tmp_path.iterdir()) == []


def test_a_mistyped_or_retired_run_is_not_exported_as_all_gaps(client, run, tmp_path):
    form = {"frames": 1, "shape": SHAPE, "dtype": "<u2", "missing": "mark"}
    with pytest.raises(chunkcast.NotFound):
        export(client, run, tmp_path / "x", **form)
    write(client, run, {0: images(1)})
    client.retire(run)
    with pytest.raises(chunkcast.Retired):
        export(client, run, tmp_path / "x", **form)
    assert list(tmp_path.iterdir()) == []
