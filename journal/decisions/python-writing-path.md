# A writing path in Python that guesses nothing

**Problem.** The fsspec driver had to know which transaction a write belonged to, and whether a `close` was meant. To learn that, it replaced 16 methods of the standard
library for the whole process, read its callers' bytecode and local variables, and patched eight of fsspec's methods and its table of codecs. A queue's put, get and `task_done` took 7.7 µs
in place of 2.8. About 35 bug files came from this code. Each fix moved a guess, and three were still open: nothing says which queue brings a thread its work.

**Choice.** `client.staging` gives a real folder, so a library needs no driver to write, and the only question is whether the block has raised. fsspec keeps what it can do on facts alone, and refuses the rest.

## Whose write is it

| Option | Result |
|---|---|
| Every write of the process joins the running block, as before | A failed block's task that opens its URL late goes straight to the cluster. Only the patches could tell. |
| Refuse all threads that were alive at the failure | Unsound: a pool starts new threads for old tasks. And Zarr's own threads would be refused for ever. |
| A thread with a file system of its own always goes straight | Old programs would store half of a failed block, in silence. |
| **The block's context, or one of its file systems; any other write raises while it runs** | A program whose late writes could escape raises at its first run. Two threads can now have a transaction each. |

The cost is that a retry on the same `fs` refuses plain threads, since their tasks look like the failed block's. Zarr, Dask and asyncio pass their context on, and are not affected.

## Was the `close` meant

A `close()` during any exception stores nothing, and raises. The first thought was to store a file if the exception was already being handled when it was opened. But a bare `raise` in its block leaves no trace, not even in the traceback.
Always raising `BadInput` would turn each error in a block of `fsspec.open`, and Ctrl-C, into another type. So a `close` that follows a `flush`, as every wrapper's does, raises the exception itself and warns. That chooses only the type, never what is stored.

## What fsspec does not tell

- xarray was recognised on the stack. Now Zarr's metadata needs a transaction, whoever writes it: `zarr.create_array` shows zeros before its data too.
- A cache uploads its file by a plain `put`, however it was closed. A descriptor that only caches would see was considered, and misses `open_files`. Refusing every `put` of a list would break fsspec's own suite.
  So `_fsspec_guards.py` looks whether a cache's code is the caller, and refuses. It does the same for a bare codec of `OpenFile.open`, and for a deleting `rsync`. These name fsspec's functions, patch nothing, and can only raise. [A later review](../runs/breaking-the-python-path.md) added three.
- The text wrapper of `fsspec.open` keeps an error of encoding to itself. A program that catches it within the block stores the other lines, as on a local disk. Only the patch of that wrapper could prevent it.

One wrapper stays, and is no part of the driver: that of `os._exit`, once a process has a buffered writer or a worker. Python has no hook there, and a forked child would drop its frames in silence.

## Racing writers

| Option | Result |
|---|---|
| One entry of the log reserves all IDs | It binds plain puts too, but adds state to every voter and to `recover`, and a check to every write. Even so, a plain put of a chunk that the block lacks would show in its array. |
| A lock file for each array | It refuses blocks that fill their own regions, and a dead writer holds it. |
| One hidden claim for each file | It doubles the writes. |
| **A numbered row of claims in each folder** | One more chunk for each folder or Zarr 3 array. The log's one content for each ID orders the row. |

A claim repeats only what the one before has not stored, so a writer reads one, which it finds in 2 log n lookups. No claim expires, since that would rest on a clock: a name that a dead writer has claimed takes only the same bytes from a later staging or transaction, unless the user takes it over.
Claiming the files alone was not enough. `[1, 0]` and `[0, 2]` share only their metadata, and both would be stored, as `[1, 2]`. So the claim of a new array's metadata is a digest of all its files, and a transaction also checks the chunks that Zarr has deleted.

Claims and digests cost time. On five servers and three busy cores, storing 3,000 small chunks took 3.9 s in place of 2.8, and a block of one file 41 ms in place of 6. The first figures are of a debug build, and the second of a release build, so those costs are upper bounds.

A claim is the JSON `{"claim": 1, "files": {NAME: SHA-256}}`, in the hidden chunk of its folder that is named by the BLAKE3 of `claim NUMBER`. `test_claims.py` draws 200 races of eight writers that may die at any step.

## HDF5 masters

h5py gives HDF5 the same file object for every name, so a virtual dataset found the master in place of its source, and was filled in. An external link could even return the master's own dataset of that name.
A driver for HDF5 would be bound to the build within each h5py wheel, and proxies of h5py's objects would leak unchecked ones. So `open_master` downloads the files, checks each source's extent, and opens the master by path. Its cost is the whole download.
Its first version still gave zeros in two cases, which it now refuses: 58 of 100 sources beyond the limit of open files, and a name such as `empty/../0.h5`.
A file object sees HDF5 read the signature again when it opens a "second" file. It then looks whether the file has links, and raises if so.
