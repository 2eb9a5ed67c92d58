"""Importing and using the package changes nothing in the standard library or in fsspec."""

import subprocess
import sys

PROGRAM = """
import concurrent.futures.thread, contextlib, multiprocessing.pool, queue, sys, tempfile, threading
import fsspec.generic, fsspec.implementations.cached, h5py, xarray, zarr

def work(fs, url):
    with contextlib.suppress(EOFError), fs.transaction:
        raise EOFError
    with fs.transaction:
        xarray.Dataset({"counts": ("frame", [1, 2])}).chunk(frame=1).to_zarr(f"{url}/a.zarr")
    with fsspec.open(f"{url}/text", "w", compression="gzip") as file:
        file.write("x")
    with fsspec.open(f"simplecache::{url}/text") as file:
        file.read()

def attributes():
    found = {("codec", name): it for name, it in fsspec.compression.compr.items()}
    for name, module in sys.modules.copy().items():
        if name.partition(".")[0] in {*sys.stdlib_module_names, "fsspec"}:
            for key, value in vars(module).copy().items():
                found[name, key] = value
                if isinstance(value, type):
                    found |= {(name, key, inner): it for inner, it in vars(value).items()}
    return found

def is_code(value):
    return callable(value) or hasattr(value, "__get__")

# What the libraries change by themselves is done first.
work(fsspec.filesystem("memory"), "memory://run")
before = attributes()

import chunkcast, chunkcast.array, chunkcast.hdf5
client, run = chunkcast.Client(timeout=60), sys.argv[1]
work(fsspec.filesystem("chunkcast"), f"chunkcast://{run}")
with client.staging(run) as folder:
    h5py.File(folder / "a.h5", "w").close()
with chunkcast.hdf5.open_master(client, f"{run}/a.h5"):
    pass
if sys.argv[2] == "writer":
    with client.writer() as writer:
        writer.put(f"{run}/0", b"x")

after = attributes()
for key in before.keys() | {key for key in after if key[:-1] in before or key[0] == "codec"}:
    old, new = before.get(key), after.get(key)
    if old is not new and (is_code(old) or is_code(new) or key[0] == "sys"):
        print(*key, sep=".")
"""


def changed(cluster, run, use):
    line = [sys.executable, "-I", "-W", "ignore", "-c", PROGRAM, run, use]
    return subprocess.check_output(line, env=cluster.env, text=True).split()


def test_files_and_transactions_change_no_attribute(cluster, run):
    assert changed(cluster, run, "files") == []


def test_a_writer_changes_only_os_exit(cluster, run):
    """Python has no hook there, and a forked child would drop its frames in silence."""
    assert changed(cluster, run, "writer") == ["os._exit"]
