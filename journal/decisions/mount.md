# The mount

**The problem.** DIALS, XDS, silx and fabio open paths. They needed an export to another file system, which began only after the series had ended: 12.5 s from
the last frame to the first image searched. Through `rclone mount`, DIALS fetched 3.3 GB for 10 MB of images.

## A series as an HDF5 file

The header and the index are made by hand, in HDF5's oldest structures. Those have no checksums, so any node follows from its number. libhdf5, writing into a sink, took
0.74 s for the index of 100,000 frames, against 0.05 s in Python by hand, and no Rust crate that we found places a chunk without its bytes.

**HDF5 gives zeros, with no error, for a chunk that the index lacks and for a read that ends short.** So the index has every chunk of the shape, and no read is short.

| A running series could | For | Against |
|---|---|---|
| End at its first gap, with dense addresses | Simple | DIALS imports a sweep once, and would see a short one. One lost frame hides all later ones |
| Grow within one opening (SWMR) | | It needs the checksummed index, and a reader that calls `refresh()` |
| Have its announced length, with a slot of the largest size for each frame, and 64 frames to a leaf | It needs nothing of the reader | A leaf must state sizes that are not known yet. With the largest, a 16M frame of 0.5 MB is a read of 37 MB. And a leaf's bytes change |
| **The same, with a leaf of its own at the head of each slot** | The leaf waits for its frame and states its exact size. No byte ever changes | One more read of 3 kB for each frame. Walking the index reads all frames |

We chose the last. A finished series gets dense addresses, since the other looks as large as its raw pixels. For a detector, the size of a message stands in for that of its image, so that a listing is enough.

Each state of the file is a node of its own. With one node, the kernel has one size and one page cache for all openings, and an older opening would get a short read or another header.
The run's summary tells in one request whether a state still holds.

**Rejected: a master in Rust.** It would have been a second geometry, and a writer of many more HDF5 structures. The mount runs `chunkcast-nxmx --link`. The price is Python on the mount's host, and a slow first `stat`.
Finding the pixels in a message now exists in both languages. The tests compare the two for every type and compression.

## Names

- An ID can be a file and a folder at once, or have a name such as `..`. Leaving those out would let `cp -r` succeed without them, and failing the listing would let one ID spoil a folder. They get a tab, which no ID has.
- Retired runs, outages and restarts have [a decision of their own](mount-names-and-waits.md), which replaced the first rules for them.
- The kernel keeps every name until memory is short, and the mount must keep what the kernel does. Beyond 200,000, listings give names without nodes, and the kernel is asked to drop the oldest.

## Fetching ahead

With replies that take 1 ms, the kernel's own read-ahead of 128 KiB gives one reader 0.3 to 1 GB/s, and only root can raise it. So the mount fetches ahead by itself, by an eighth of the streak.
A fixed window of 48 MiB would start faster, but would fetch six times what a reader of 10 MB uses. A read of a file in parts checks each part's digest and not the whole file's, like any range.

Small files first took 17.6 s for 10,000, one round trip each. Fetching the next files of the folder made that 2.7 s. `cp -r` goes by inode numbers, so files whose names differ only in digits get numbers in that order.

**A wrong guess:** that a reader is in order if it begins where the streak ends. A read across two frames begins a whole frame before that, so each large frame ended the streak. The test of the waste found it.

## Measured

`python/bench/mount.py`, with five servers on tmpfs. The servers, the mount and the reader shared three to five cores of a busy machine, so **these are rough**, and the cold passes are bound by those cores.
Seconds, as the range of two or three runs. `rclone mount`, through the S3 gateway with its default options, ran once.

| | Local, cached | Mount, cold | Mount, again | `rclone mount` |
|---|---|---|---|---|
| One file of 2.15 GB | 0.30 to 0.50 | 1.9 to 3.3 | 0.34 to 0.42 | 6.2 |
| The same with `O_DIRECT` | 0.35 to 0.49 | 4.1 to 4.2 | 3.7 to 4.7 | |
| 10,000 files of 16 kB, from Python | 0.27 to 0.42 | 2.7 to 3.9 | 2.3 to 3.1 | 38 |
| The same by `tar` | 0.23 to 0.30 | 1.8 to 2.4 | 1.0 to 1.3 | |
| `find` over them | 0.02 to 0.03 | 0.12 to 0.16 | 0.08 to 0.11 | 2.5 |
| 1,000 random frames of 16 kB, in h5py | 0.02 to 0.05 | 1.2 to 1.3 | 0.04 | |
| 100 random frames of 4 MB | 0.11 to 0.17 | 1.6 to 1.8 | 0.26 to 0.35 | |

- The client alone streamed the large file in 1.6 to 2.2 s, so the mount had 83%, 59% and 66% of its rate. On two cores the mount took 4.3 s of processor time for it, and `get -o` 4.6 s. Half of that is TLS and BLAKE3.
- Readers of whole files fetched 1.00 bytes for each byte. Random small frames fetch 2.7, since the kernel reads ahead around them.
- A frame was read at most 0.07 s after its acknowledgement. Beside a mount that read without a pause, a writer of 100 MB/s had every frame acknowledged within 0.17 s.
- DIALS 3.26 imported the simulated EIGER's series with 4 of its 20 images stored, and found the export's models and spots. For two passes over 10.3 MB of images, the mount fetched 20 MB.
  The simulator's image has 15 lone bright pixels, which DIALS's default filters drop. So our first comparison passed with no spot in it.
- `stat` of each of 500,000 names kept 200,090 nodes at most, in 212 MB.

**Small files miss the target of three times the local time, and so do cold random frames.** Each `open` is a round trip to the mount, and Python's test for a terminal is another. A cold frame is a round trip to the cluster, of about 1 ms here.
FUSE can do without `open`, which would bring cached files near the local time. But that holds for the whole mount, and an `open` is the only place to turn off the page cache for a running series, or to notice a retirement. We did not build it.

## The readers in Python

One run each, on the same machine.

| | Before | After | By |
|---|---|---|---|
| h5py through fsspec, 10,000 chunks of 16 kB in order (0.15 s from a local file) | 15.9 s | 1.1 s | Fetching ahead by a fifth of the streak, and the next row's change |
| The same, 1,000 at random (0.02 s) | 8.1 s | 1.9 s | An open file keeps its list of parts. Each block had cost a range, a lookup, the manifest, the list and the part |
| One row of 100 frames of 4 MB | 0.59 s | 0.03 s | Only the rows are fetched. Of a plain chunk, so is the last byte, which shows that it has the frame's size |
| Checking the framing of 100 frames of 16M | 0.138 s | 0.001 s | The check is in Rust, where the mount shares it |

`AsyncClient` runs the blocking calls on threads. Native futures would need a thread of ours to wake Python's loop, and none ever takes the GIL, which is what makes exits and forks safe.
