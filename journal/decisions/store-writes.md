# How the store writes

**Problem.** Six servers on one disk should get at least 85% of what plain direct writes with the
same fsyncs get, and on tmpfs the store should not be what limits ingest.

**Method.** `crates/store/examples/ingest.rs`: six stores, 4 MiB chunks, eight in flight each, every
chunk hashed, kept and noted; 2.5 to 3.8 GB a run. The variants were patches of a line or two in
`crates/disk/src/real.rs`, and were not kept. Compilers were loading the machine (load 16 to 19) and
the plain figure itself moved by 75%, so only large differences mean anything. Slashes separate runs,
which were interleaved. Repeat this on a quiet machine before tuning further.

| ext4 | MB/s | Median note, ms |
|---|---|---|
| Plain write and sync (`--raw`) | 1566 / 1237 / 1595 | |
| 1 lane | 1685 / 1190 / 1926 | 9 / 18 / 4 |
| 2 lanes | 1418 / 1569 / 2230 | 26 / 23 / 18 |
| 2 lanes, segments sparse instead of `fallocate` | 1295 / 1166 / 1862 | 30 / 29 / 17 |
| 2 lanes, `O_DSYNC` instead of `fdatasync` | 1280 / 1190 / 1248 | 26 / 39 / 25 |
| 2 lanes, journal filled with zeros ahead | 1218 / 1401 / 1374 | 21 / 30 / 23 |
| An earlier series: plain | 1536 / 2161 | |
| An earlier series: 3 lanes | 1577 / 1491 | 28 / 31 |

| tmpfs | MB/s | System CPU, s |
|---|---|---|
| One store, 1 lane | 1086 | 2.1 for 2.1 GB |
| One store, 3 lanes | 2554 | 2.8 for 2.1 GB |
| Six stores, 1 lane | 4176 | 4.3 for 3.8 GB |
| Six stores, 3 lanes | 9409 / 6082 / 9467 | 5.7 / 10.2 / 5.6 |
| Six stores, 3 lanes, sparse | 11252 / 12224 | 5.2 / 4.9 |

A later run on tmpfs gave only 2307 MB/s, so the last two rows were measured again, alternating:
sparse 3118 / 10248 / 15238 / 13999, `fallocate` 6657 / 10869 / 12662 / 13301. The first runs of a
series are slow whichever variant goes first, probably because a virtual machine pays for memory
that it has not touched lately. **Warm tmpfs up before measuring**; the table's gaps are overstated.

**Choices.**

- **`fallocate` and `fdatasync`** on a disk: each beat its alternative in all three rounds.
- **No large `fallocate` on tmpfs.** We expected it to cost nothing there. Once warm, throughput is
  within the noise, but sparse takes 4.2 to 4.3 s of system time against 4.7 to 5.0, and its p99
  for a keep is 21 to 41 ms against 54 to 61. Steps up to 1 MiB are still reserved, so the
  journal keeps its spare pages.
- **Three lanes, a segment each.** Lanes about doubled tmpfs (one run each, not warmed) and let hashing
  overlap writing. On a disk that six stores saturate they add nothing clear, and they lengthen the device's queue, in
  which a note waits though it has its own file and thread. `write_lanes` is the knob.
- **No zeros ahead of the journal.** A lone note took 0.19 / 0.18 ms with them and 0.29 / 0.33 ms
  without, presumably as ext4 has no extent to convert. But they double the journal's writes and
  showed no gain under load.

With 8 KB chunks and 256 in flight each, six stores on the disk kept and noted 100,000 a second.
