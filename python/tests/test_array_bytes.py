"""The bytes stored are the array's own, for every layout and type."""

import numpy as np
import pytest

LAYOUTS = {
    "whole": lambda it: it,
    "region": lambda it: it[1:3, 1:5],
    "reversed": lambda it: it[::-1, ::2],
    "transposed": lambda it: it.T,
    "empty": lambda it: it[:0],
}
PADDED = np.dtype([("channel", "u1"), ("time", "<f8")], align=True)


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("is_masked", [False, True])
@pytest.mark.parametrize("dtype", ["<u2", ">i4", "longdouble", "M8[s]", "S3", PADDED])
def test_an_array_is_stored_as_it_lies_in_memory(client, run, dtype, is_masked, layout):
    size = np.dtype(dtype).itemsize
    memory = np.random.default_rng(1).bytes(24 * size)
    array, places = np.frombuffer(memory, dtype).reshape(4, 6), np.arange(24).reshape(4, 6)
    if is_masked:
        array = np.ma.masked_array(array, places % 2 == 0)
    client.put(f"{run}/0", LAYOUTS[layout](array))
    items = (memory[place * size :][:size] for place in LAYOUTS[layout](places).flat)
    assert client.get(f"{run}/0") == b"".join(items)
