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
Finding the pixels in a message, and checking their framing, now exist in both languages. The tests compare the two for every type and compression.

## Names

- An ID can be a file and a folder at once, or have a name such as `..`. Leaving those out would let `cp -r` succeed without them, and failing the listing would let one ID spoil a folder. They get a tab, which no ID has.
- A retired run's `RUN.h5` leaves its parent's listing, since nothing tells any more that it was a series. `rsync --delete` would delete the mirror's copy. So that listing makes the kernel forget the folder `RUN`, whose `stat` then fails, and rsync deletes nothing.
- A crashed mount stays, and gives `ENOTCONN`. Unmounting it automatically would show a mirror an empty folder.
- The kernel keeps every name until memory is short, and the mount must keep what the kernel does. Beyond 200,000, listings give names without nodes, and the kernel is asked to drop the oldest.
