"""Exports the run `scan` and says whether the file is true: exporter.py HOST FILE. With no arguments, it writes the run."""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import chunkcast
import h5py
from chunkcast.hdf5 import export

FRAMES, GAPS, SHAPE = 300, {0, 17, 18, 150, 299}, (128, 128)


def frame(index):
    return index.to_bytes(2, "little") * (SHAPE[0] * SHAPE[1])


def write():
    client = chunkcast.Client(host="writer:4")
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda index: client.put(f"scan/{index}", frame(index)), set(range(FRAMES)) - GAPS))


def verdict(host, path):
    try:
        export(chunkcast.Client(host=host), "scan", path, frames=FRAMES, shape=SHAPE, dtype="<u2", missing="mark")
    except chunkcast.Transient as error:
        return f"a file was left after {error!r}" if path.exists() else "absent"
    with h5py.File(path) as file:
        gaps = {index for index, present in enumerate(file["entry/data/frame_present"]) if not present}
        wrong = [index for index in set(range(FRAMES)) - gaps if file["entry/data/data"][index].tobytes() != frame(index)]
    return "whole" if gaps == GAPS and not wrong else f"gaps {sorted(gaps)}, wrong frames {wrong}"


if __name__ == "__main__":
    print(verdict(sys.argv[1], Path(sys.argv[2]))) if sys.argv[1:] else write()
