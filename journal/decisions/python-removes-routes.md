# Python removes routes

**Problem.** Independent tests found 27 more bugs in the package, most of them losses or wrong answers. [The writing path](python-writing-path.md) had guarded one route at a time,
and each guard had a neighbour: a third cache, a third kind of open file, a second order of two writers. This time each kind has one rule, at a place that all its routes pass.

## Caches

| Option | Result |
|---|---|
| Refuse every cache | The least code, but reads through `simplecache::` work, and programs use them. |
| Refuse in the driver's `_open` and `put` | Too late. By `put`, a cache has overwritten its copy, and a killed writer leaves that for ever. A full `blockcache::` never calls `_open`. |
| **Also in `_strip_protocol`** | It is the one call that every cache makes before it opens a file. It costs one comparison of a frame. |

A guard now sees only the frames of fsspec and this package, up to the first of the program's. `open_files` still writes into a cache unseen, so `put` still unlinks, within that cache's folder.
The first version walked the stack with a generator. A test that interrupts every call showed that Ctrl-C is lost if it falls while Python collects an unfinished generator, so these are lists.

A cache's `exists` has a bare `except`, so no refusal can pass it. The choice was between a wrong False and a call that outlasts its timeout. It waits.

## An array is one value

Whatever brings an array's metadata goes through `store_together`: stagings, transactions, and now `fs.put` and `fs.copy`. Metadata by itself is refused in `_open`, so `rsync` no longer copies it.
If the metadata is stored, every chunk must be, since metadata goes last. A chunk that looked absent is looked up again, or a rival with the same array would cause a false `Conflict`.

We feared that this refuses xarray's regions. A trace of its writes, in both formats and four modes, showed only chunks and the group's metadata. So the guess about updates is deleted.

For a failed block, refusing only the file systems that it made was not enough: an array of `fs.get_mapper` has the founder's. A mapper that a block makes now has its own file system.
An older one refuses the chunks that were dropped. Asking whether the array's metadata exists would refuse less, but gives zeros to a lazy retry, which writes that metadata first.

## h5py

| Case | Option | Result |
|---|---|---|
| A file that is being written | Search it for links, as for a stored file | Its links may be only in HDF5's memory. |
| | **Refuse a second opening while h5py has the first** | It needs no search. |
| Raw external storage | Search every file at its opening | It reads every object's header, which ends lazy reading of a large file. |
| | **Look for that message in the headers that pass** | A regular expression on short reads, and a search only after a match. |
| An absolute name | Look for rivals in more folders | The file that is meant may be in another run, or not be stored. |
| | **Demand that its folder is the master's** | A staging's folder now ends with its run, which is the proof. Other masters need `written_in`. |

The folders of release 0.3.0's stagings lack the run. They are known by their name, and pass if just one folder around the master has such a file. A name from another of those stagings can still pass for a namesake.

## asyncio

| Option | Result |
|---|---|
| A flag that `upload` checks before each read | A read may be under way, and `download` would still replace its path later. |
| Cancelling waits for the call's own end | That can take a whole timeout for each part. |
| **A flag that every native wait checks, as it does for Ctrl-C, and then a wait** | One rule for all calls. It takes up to 50 ms, or as long as the caller's own pipe blocks. |

An `async def` that is cancelled before its first step runs none of its code, so a call is a small class. A follower of the newest cannot take its place in the background, since the program may start a detector at once. So that call blocks.

## Slow links

A file starts only if the bytes on their way, with its own, pass in a quarter of the timeout at the rate so far. One always starts if none is open. After `Busy` beside others, the rate is measured anew and the file is sent again.
Reading back stored files is paced in the same way. Comparing their digests alone would be faster, but a staging would then delete its folder for a chunk that nobody can read.

## Costs

One run each, on three busy cores, with a debug build and three servers, so small differences are noise.

| Seconds | 0.3.0 | Now |
|---|---|---|
| `upload_folder` of 2,000 files of 1 kB; again | 1.38; 1.63 | 1.63; 1.19 |
| of 32 files of 4 MiB; again | 0.40; 0.48 | 0.50; 0.19 |
| of 4 files of 64 MiB; again | 0.97; 1.32 | 1.05; 0.54 |
| 300 calls of `fs.pipe` | 0.65 | 0.83 |
| `open_master` with 3,000 mappings | 0.72 | 0.92 |

`fs.copy` of an array reads it twice. The tests on the oldest and the newest libraries take about 170 s each, in parts, and two more environments.

## Not done

A plain put can still take a name in the midst of [a staging](../bugs/python/bug-refused-transaction-changes-an-array.md). Binding all names in one entry of the log was not attempted.
