"""The examples of the guides to Python, run in their order as one program."""

import re
import subprocess
import sys
from pathlib import Path

GUIDES = [Path(__file__).parents[2] / "docs/guide" / it for it in ("python.md", "zarr-and-hdf5.md")]

# What the examples leave to the reader.
BEFORE = """
import numpy as np
open("movie.h5", "wb").write(bytes(10_000))
detector = [("run43/0", np.zeros(4))]
"""
AFTER = """
assert scan["counts"].values.tolist() == [1, 2, 3] and counts.tolist() == [2, 3]
assert linked.tolist() == [1, 2, 3]
assert xarray.open_zarr("chunkcast://run42/sum.zarr")["counts"].values.tolist() == [6]
"""

# The guide's example until stagings came.
TRANSACTION = """
with fs.transaction:
    xarray.Dataset({"counts": ("frame", [1, 2, 3])}).to_zarr("chunkcast://run44/scan.zarr")
    with fs.open("run44/scan.h5", "w+b") as file, h5py.File(file, "w") as h5:
        h5["counts"] = [1, 2, 3]
assert xarray.open_zarr("chunkcast://run44/scan.zarr").identical(scan)
assert h5py.File(fs.open("run44/scan.h5"))["counts"][1:].tolist() == [2, 3]
"""


def test_the_guides_examples_run(own_cluster, tmp_path):
    examples = re.findall(r"```python\n(.*?)```", "".join(map(Path.read_text, GUIDES)), re.S)
    # A follower's loop never ends.
    examples = [it for it in examples if "client.follow(" not in it]
    program = "\n".join([BEFORE, *examples, AFTER, TRANSACTION])
    line = [sys.executable, "-I", "-c", program]
    subprocess.run(line, env=own_cluster.env, cwd=tmp_path, check=True)
