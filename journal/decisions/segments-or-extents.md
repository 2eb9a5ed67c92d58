# Segments that belong to one run, against an allocator of extents (trade-off 8)

**Problem.** A facility retires as much as it writes, and the store could not. It journaled a free and punched a hole for every
chunk, on the thread that also wrote checkpoints. Retiring 240,000 chunks on ext4 with `discard` stopped ingest for 138 s. Chunks of
1 to 4 kB gave nothing back, because a hole frees only whole blocks. Every byte written went into newly allocated space.

**Options.** Both overwrite space in place and punch no holes. Both were built on the same journal and index.

1. *Segments.* Each directory of chunk IDs is written to segment files of its own. A file has a generation, and an index row counts
   only while it names the present one. Retiring a run raises the generation of its files, one journal entry each. Compaction frees
   what single releases leave, and the segments that several runs had to share.
2. *Extents.* A chunk of 256 KiB or more gets an extent in a fixed file, by best fit, and gives it back when it is freed. Smaller
   chunks of all runs share segments that are compacted. Retiring a run frees its chunks one by one, in the background.

**Method.** `crates/store/examples/refill.rs` fills one store, retires a third of the runs, fills it again, and then writes run after run
flat out at 70% full (1 kB: 60%; seven sizes: 80%), freeing 2% of the chunks singly. Commit `33430d7` has both, with `--extents`; `d6a24c8` removes the
loser. The rows for large chunks were measured at `494f16d`, before three small changes to compaction. Each figure is the median of three
runs, taken in turn, on a machine that other work kept at a load of 25 to 45. Each cell is **segments / extents**.

| On tmpfs, three runs at once, 3.5 GB unless stated | Payload when full, % | Retiring: at rest after | Steady MB/s | Bytes written per byte | Restart, ms |
|---|---|---|---|---|---|
| Frames of 4 and 1.2 MB | 90.6 / 97.5 | 1 ms / 1 ms | 5,860 / 3,979 | 1.01 / 1.01 | 6 / 14 |
| The same on ext4, 2 GB | 88.2 / 96.3 | 2 ms / 2 ms | 2,668 / 2,807 | 1.01 / 1.00 | 14 / 18 |
| Seven sizes, 0.3 to 33 MB | 94.3 / 97.7 | 1 ms / 1 ms | 5,382 / 3,793 | 1.07 / 1.00 | 5 / 4 |
| 300 kB, 8 GB | 96.2 / 96.2 | 21 ms / 39 ms | 5,086 / 2,688 | 1.03 / 1.03 | 5 / 23 |
| 1 kB, 1 GB | 79.5 / 81.6 | 0.3 s / 8 s | 129 / 66 | 1.50 / 2.06 | 19 / 918 |
| Frames, a directory for each chunk | 94.7 / 97.5 | 168 ms / 1 ms | 5,360 / 3,327 | 1.14 / 1.01 | 18 / 17 |
| Frames, 300 runs at once | 93.5 / 97.5 | 2 s / 4 ms | 2,063 / 4,088 | 1.47 / 1.01 | 19 / 19 |

In every run of this table, both sides could write at least 92% of the retired bytes again; the worst for segments was 93%. For 1 kB chunks that
took 5 s with segments and 9 s with extents.

Do not credit segments with their lead in MB/s for large chunks on tmpfs. Three threads that write to one file there take turns on its lock,
and the extents lie in few files. On ext4 the two are level.

**Choice: segments.** It is closer than we expected, and for large chunks alone extents are better: they hold 3 to 8 points more, and never
compact. Segments won on what grows with the number of chunks.

- With small chunks, extents' shared segments must be compacted after every retirement, at half the rate of ingest or worse.
- Extents journal a free for each chunk. Their free map must be rebuilt from the whole index at a restart, as here, or be journaled too.
- Extents need segments and compaction anyway, for small chunks, and a way to pass space between the two, which we did not build.
- An extent can hold a stale record that looks live, so a scan cannot recover from a damaged journal. A generation in each header settles that.
- The weak cases of segments shrink as the store grows. They lose half a record for each segment, which is 7% of the 27 MB segments here and
  under 1% of the 256 MiB segments of a real disk. The 300 runs mixed because this store may open only about 60 segments; a large one opens 256.

**In the whole cluster.** `bench workloads/shift.toml --fabric multicast` on an otherwise idle virtual machine with 32 cores, at `ae1fcdd` and `b0972be`.
Each figure is one run, and all runs are listed; none lost a frame or broke a promise. Flat out is `--no-faults` with `writers.chunks_per_s=0` and
`writers.in_flight=4`, and new and empty adds `runs.length_s=0` and `runs.keep=0`. These are fixed rates, not a search.

| MB/s (p99 / longest wait, ms) | tmpfs, `disk_gb=4.5` | ext4 |
|---|---|---|
| Flat out, new and empty | 947, 1,546 and 2,150 (96 / 120), as the memory warmed | 320 (1,303 / 1,735) |
| Flat out, retiring | 2,305 and 2,346 (98 / 144) | 611 (468 / 499), `disk_gb=2` |
| With its faults, at a fixed rate | 1,955 (40 / 206) at 580 a second; 2,326 (116 / 339) at 690 | 503 (242 / 420) at 150, `disk_gb=1` |

The steady state is faster than a new cluster, because it writes to space that is allocated already. On tmpfs the processors are the limit, at 10 to 13 s
for each GB. The virtual disk's own speed moved between 125 and 1,190 MB/s of payload during these runs, so its column shows little more than that.

**What stays weak.** With more runs at once than open segments, a nearly full store that is written flat out refuses writes while compaction
catches up, and writes each byte one and a half times.

**Wrong guesses, and what failed.**

- *"A run needs a declared owner for each segment."* The store does not know what a run is until one is retired, and names nest. Remembering the
  deepest directory that all of a segment's chunks share needs no declaration, and works at any depth.
- *"Few open segments waste less."* With a quarter of the capacity, a small store had seven for three runs and three threads, and runs took over
  each other's segments. Retiring one then wrote 31 MB instead of 8. Unfilled room is not lost, since anyone may use it at the end, so the bound is now half.
- *"One spare segment is enough for compaction."* The index of small chunks grew into it, compaction could not start, and in one run of the extents' side
  nothing came back at all. Compaction may now overdraw by one segment.
- *"Small chunks are written 2.8 times in a fill because compaction moves them again and again."* Keeping its output apart changed nothing. They are
  moved once, near the end, to squeeze out the padding of small writes. It buys about five points of space, at a third of the rate while it lasts.
- The benchmark sleeps after a refusal, so its longest waits in a full store, always about 165 ms, are its own.

## The rules in detail, as of 0.3.0

### Space

A *segment* is one filling of a file. A chunk's *directory* is its ID up to the last slash, and each
directory is written to segments of its own, so that retiring a run empties whole segments.
[journal/decisions/segments-or-extents.md](segments-or-extents.md) has the reasons and the figures.

- **Retiring** is one journal entry. In the background, one more entry for each of the run's segments
  raises its file's *generation*. That hides every index row that names the old one, and the file is
  then overwritten in place: nothing is allocated, zeroed or punched. A later checkpoint clears the
  run's range of rows.
- **Mixed segments.** Open segments may take half of the capacity, and are 256 at most. Beyond that,
  or when one batch has small chunks of more than eight directories, directories share segments. A
  retired run's copies there are freed singly, in the background.
- **Compaction** moves the survivors out of a segment that is half dead. Without `disk_gb`, the file system is shared, so the store
  also compacts the deadest segments for as long as over a fifth of all that it holds is dead. When under an eighth of the
  capacity is spare, it takes any segment that is a sixteenth dead. This frees mixed segments, and
  the single copies that spares, healing and drains release. If a chunk is refused while open segments are mostly empty, it merges those.
- **Capacity** is `disk_gb`, or what the file system has beyond a reserve of 128 MiB. The index, the
  journal and a voter on the same disk come first. Segments are 1/128 of it, between 16 and 256 MiB.
  One is kept back for compaction, and less than one more counts as full. So does a store that has refused a
  chunk, until one piece of its space would take that chunk.
- **Unfilled ends.** A recycled file is as long as the largest segment that it ever held. Without `disk_gb`, while such ends take over an eighth of
  what is filled, the store cuts them off files that have had no write for 2 s. A file's descriptor is closed after 2 s without use.
- **Free files** are kept if `disk_gb` is set. Otherwise the store keeps as many as the last retirement left it, for the next
  run, and one for compaction. That is never more than it has in use, so `df` shows the space coming back once most is retired. Either way it deletes them when the file
  system or the voter runs short.

A read that races the overwriting of its segment fails its digest, looks in the index again, and
finds the copy moved or gone. It reports damage only if the index still names the same place.

### Limits

- A record never spans segments, so each loses half a record on average. A segment that is less than a
  sixteenth dead is never compacted, nor is one with a damaged copy until that is rebuilt.
- A rebuilt index has no notes until the log has answered each claim. Until then a minority cannot read those copies, and a log with no record of them frees them.
- An index in memory has about four million copies at most. Further ones are served after a restart with room.
- A folder whose label was destroyed while its server was stopped does not open.
