"""The package allows no release of a library beyond those that CI tests."""

from importlib.metadata import requires
from pathlib import Path

import pytest
from packaging.requirements import Requirement
from packaging.version import Version

NEEDS = [it for it in map(Requirement, requires("chunkcast")) if it.name != "chunkcast"]


def pinned(bound, name):
    lines = (Path(__file__).parents[2] / f".ci/python-{bound}.txt").read_text().splitlines()
    return Version(dict(it.split("==") for it in lines if "==" in it)[name])


@pytest.mark.parametrize("need", NEEDS, ids=str)
def test_both_ends_are_tested(need):
    ends = {it.operator: Version(it.version) for it in need.specifier}
    newest = pinned("newest", need.name)
    assert ends[">="] == pinned("oldest", need.name) and newest in need.specifier
    if need.name in ("fsspec", "h5py", "zarr"):
        assert ends["<"] == Version(f"{newest.major}.{newest.minor + 1}")
