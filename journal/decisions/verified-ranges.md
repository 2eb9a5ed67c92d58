# Verified ranges

**Problem.** Only a whole chunk could be checked against its digest, so 4 kB of a frame moved 4 MB. Through S3, h5py made the servers send 5.2 GB for 0.8 MB of a
file. A series needs one frame of a pack, too. The target: 4 kB of a 4 MB chunk, picked at random among more chunks than any cache holds, costs at most twice a lone chunk of 4 kB.

## On the wire

The digest is already the root of a tree, so nothing in the log changes. A holder sends the leaves of 1 KiB that the range touches, and the hashes beside their
path to the root, as Bao's slices do. For 4 kB of 4 MB that is under 6 kB. The size comes from the record and never from the holder, so the reader knows the
proof's shape, and the proof has no framing. Bao's crates were not used, because we wanted to hash a level at a time with full vectors.

A reader used to try three holders at random, so one liar failed a read in 27. It now asks last whoever gave it wrong bytes.

## At the holder

It needs the hashes of what it does not read.

| Option | For | Against |
|---|---|---|
| Make them on first use, and keep them in memory (26003230) | Ingest is untouched | A random range, or one region of every frame, is nearly always a first use |
| The same, and save them. Not built | Outlasts the cache | Each of three holders still pays once, and reads would write |
| After the payload, at any grain. Not built | No further write | A new format, and records that grow when compaction moves them |
| **In the header's block, at ingest** (d73f1751) | No space, and no new format | Room for 112 hashes: 64 KiB each in 4 MB, and 1 MiB in 64 MiB |

The first stays as the way for older records, and for a damaged header.

Python's `get` of 4 kB, one at a time, of 300 chunks in random order, in µs. Six servers and the reader shared three cores of a busy Zen 5, with data on tmpfs.
Commit f7c1d65 wrote the old chunks.

| | First pass | Second | Fifth | Tenth |
|---|---|---|---|---|
| A lone chunk of 4 kB | 743 | 1,021 | 751 | 1,077 |
| 4 MB, hashes made on first use | 3,871 | 2,991 | 1,369 | 877 |
| 4 MB, hashes from ingest | 832 | 901 | 687 | 686 |

With 32 in flight and 600 chunks, `crates/client/examples/ranges.rs` gave 77, 96 and 102 µs for a chunk's first range, against 80, 71 and 80 for a lone chunk.
On a real disk a range is two reads, one after the other, of 68 KiB in all. That was not timed.

## What ingest pays

The keeper computed these hashes all along. Keeping them costs nothing: `TreeHasher` as of 26003230 took 0.181 to 0.201 s/GB from memory, and the library's hasher 0.187 to 0.203.

A record that is written while it arrives has its header written again at the end. That is one more write of 4 KiB, 0.1% of a 4 MB chunk, and no more syncs. Other records
are written as before. In a script that makes the same direct writes and sync on a virtual disk of 0.5 GB/s, a chunk took 7.70 to 8.00 ms with it, and 7.94 to 7.99 without.
A fast drive was not at hand.
