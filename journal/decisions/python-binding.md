# The Python binding

## A caller that reuses its array

**Problem.** Detector software reads every frame into the same few buffers. A pipelined write outlives its call, and
so does a plain one after Ctrl-C. If the array changes before it is hashed, the wrong pixels are stored under a digest
that matches them, and no check can tell.

| Option | Weakness |
|---|---|
| Borrow the array, and document the rule | breaking the rule is silent; needs `unsafe` |
| Borrow read-only arrays alone | a read-only view of a writable array changes all the same |
| Copy in Rust, without the GIL | needs `unsafe`, and the stable ABI has buffers only from Python 3.11 |
| **Copy into `bytes`, and borrow only `bytes`** | holds the GIL for the copy: 0.25 ms for 4 MB in a warm loop |

**Choice.** The last; the others were judged on paper. The copy is also the very object that is handed back if the frame fails.

## Where the writer's books are kept

In Rust. `KeyboardInterrupt` can fall between any two Python statements, so a writer in Python could take an outcome
from the client and never record it. Failed frames keep their room in the buffer: otherwise a caller that never looks
would turn an outage into unbounded memory. The writer also retries `no-majority`, which a single `put` reports after
about a second, because a detector's buffer is there to outlast that.

Waits are cut into 50 ms spells without the GIL, with a check for signals between them.

## Goodput

The target was 80% of the Rust client's. `python/bench/goodput.py` runs one writer at a time, in turns, each on a fresh
cluster of 12 servers behind the relay, on tmpfs. The machine was shared and busy. MB/s in each of three runs, and the
median against Rust's:

| Frames | Rust | Python, `bytes` | Python, NumPy |
|---|---|---|---|
| 4 MB, 16 in flight | 520, 580, 639 | 556, 602, 649 (104%) | 495, 511, 546 (88%) |
| the same, four minutes later | 628, 590, 826 | 816, 843, 791 (130%) | 540, 528, 641 (86%) |
| 16 kB, 256 in flight | 142, 123, 243 | 144, 124, 170 (102%) | 151, 144, 218 (106%) |
| the same, four minutes later | 188, 184, 240 | 164, 222, 243 (118%) | 173, 227, 257 (120%) |

The medians meet the target, but read them with care. Figures above 100% are probably noise: Rust's own runs differ by
up to a factor of two. The worst single rounds were 70% (small `bytes`) and 78% (large arrays).

**Open.** Large arrays were the slowest in all six rounds, and in the second set got only 66% of what `bytes` got.
A warm copy is too quick to explain that. Two guesses, neither tested: page faults on each new copy, which a pool of
buffers would cure; or that Rust and `bytes` send one frame over and over from the processor's cache, which flatters them.

## Goodput on real multicast

The relay is far slower than a writer with [sending lanes](sending-lanes.md), so the figures above hide any cost of Python. These are from
`goodput.py --fabric multicast --servers 18 --large 1000`, on an otherwise idle machine with 32 EPYC cores. Each run starts a fresh cluster and lasts under 3 s.

| MB/s | Rust | Python, `bytes` | Python, NumPy | `ingest dectris` |
|---|---|---|---|---|
| 4 MB, 16 in flight | 1795, 1602, 1514 | 1830, 1823, 1656 (114%) | 1802, 1461, 1394 (91%) | 1623, 1511, 1496 (94%) |
| The same on six servers, 800 frames | 1997, 2033, 2068 | 1973, 2047, 1968 (97%) | 1890, 2015, 1983 (98%) | 1601, 1727, 1669 (82%) |
| 16 kB, 256 in flight, six servers | 295, 288, 286 | 274, 297, 295 (102%) | 281, 284, 303 (99%) | 483, 412, 426 (148%) |

The detector's receiver keeps more small writes in flight than the Rust writer does. With large frames it has little margin over the target of 80%.

Two single threads will bound them on a faster cluster. By their profiles on a busy Xeon, NumPy's copy stops near 5 GB/s, and ZeroMQ's receiving thread near 2.2 to 3 GB/s.
