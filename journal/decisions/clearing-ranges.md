# Clearing a run's records without tombstones

**Problem.** Records of a retired run were removed one by one, and each left a tombstone in the LSM library, fjall. A seek that
began just before them walked them all, at 0.6 s a million, on the voter's only thread. With 20 million retired, writes to a new run
stalled for 17 s. Removal also took 4,096 records a log entry, five times a second: four hours for a shift. The servers' index of
chunks had the same flaw. The design asks that retiring cost in proportion to runs or files, and that nothing whose time grows with
the data run where a commit waits.

**Our first plan was to keep the library**, since it has `drop_range`, compaction filters and cheap keyspaces. We built both ways of using
those beside our own table, and measured all three. Each held 40 million rows in 64 interleaved runs on tmpfs. All the runs were then removed,
while 10,000 rows a second went to a new run and a reader looked up new keys. One run each, side by side, on a busy machine:

| | Filling | Before | 30 s after | After 1.6 million more rows | Slowest lookup |
|---|---|---|---|---|---|
| fjall: `drop_range` for each run, and a compaction filter | 94 s | 3,073 MB | 2,172 MB | 1,987 MB | 389 ms |
| fjall: a keyspace for each run, cleared | 101 s | 2,637 MB | 2,678 MB | 2,905 MB | 46 ms |
| **Our table** | 33 s | 2,282 MB | 16 MB | 99 MB | 0.35 ms |

The benchmark, with both losers, is `crates/disk/examples/clear_range.rs` in commit 6790dcb, and was removed in commit a5613e0. The table on
fjall, with tombstones, is in commit 2082fbd, and d027c64 replaced it. The keyspaces were cleared rather than deleted, and deleting might have freed
more. We did not pursue it, because of the last point below.

Reading the library (lsm-tree 3.1.10) showed that these figures are not a matter of tuning:

- Every lookup takes the lock on the list of versions. A compaction holds that lock while it syncs its last file and the manifest, and while
  files that are no longer needed are unlinked. So the voter's thread waits for as long as it takes to free a retired run's gigabytes.
- `drop_range` drops only files that lie wholly within the range. The rest go when a compaction happens to reach them, and we cannot ask for that:
  a compaction strategy needs a type that the library does not export. Until then every scan has to skip the retired names.
- A keyspace for each run needs to know what a run is when its first chunk comes. Ours are whatever prefix an admin later retires, and they nest.
  A detector that writes a folder for each frame would make millions.

**Other designs, on paper.** A number for each run, with keys in order of that number, puts new runs after the old, but `ls` needs the order of names, and
the space still comes back only by compaction. RocksDB has range tombstones and can compact a range on request, but is a large C++ build for every
user, and its readers also pay for range tombstones until they are compacted away.

**Choice.** A table of our own, of about 1,600 lines ([its format](../../docs/internals/storage.md#tables)). It can be so small because its users already have a log and
gather their changes in memory, so it needs no journal, memtable or sequence numbers. Its manifest lists *slices* of immutable files, as Pebble's
virtual SSTables do, and clearing a range edits that list. It reaches its files through our `Disk` trait, so its tests cut the power at every step,
which we could not do to the library. The price is that we maintain it, and that old tables must be copied once.

**Counting without looking.** `status` shows the number of chunks, which used to fall as records were purged. Each run now has a row of totals, and a
chunk counts in every run that encloses it. Retiring subtracts one row. The alternative, counts in the files' indexes, costs nothing for IDs that each have a
folder of their own, where ours adds a row for each; but it would have made the table know about chunks, and the counts differ between voters for a moment.

**A second cost that we found on the way.** Once any server had ever been fenced, every retirement began a new survey of all records, so that the healer
would forget the run. With a run retired every second, no survey of a large table would have ended. The healer looks each chunk up before it advises on it, so
the survey was never needed.

**IDs in no order, and a growing table.** A lookup of a new ID no longer walks a 64 MiB memtable that has no filter. It asks one Bloom filter in each of about ten
tiers. At 10 million records in no order the rule made 104,000 decisions a second on a busy machine, where it had made 35,802. It still slows as the table grows, because
there are more tiers and their filters fall out of the processor's cache: on a quiet machine, from 167,000 over the first 3 million to 89,000 at 12 million. Beyond about
250 million such records the filters outgrow their 512 MiB of memory, and each lookup reads from the disk; we have not measured that. IDs in order mostly skip the table, and
showed no fall up to 40 million on the busy machine. On the quiet one they fell by a third after 18 million, in the same seconds as a second process beside them, so we suspect the host.

Hashing the pending claims instead of keeping them in a B-tree, and asking once instead of three times whether a chunk's run is retired, then took `bench-log` from 126,456 decisions a
second to 142,819 (medians of three alternating runs on a busy machine). The figures for a whole shift are in [journal/runs/log.md](../runs/log.md).

## The rules in detail, as of 0.3.0

- **Compaction** runs on the table's own thread, in steps that write one file of 32 MiB. Tiers are merged whenever the newer

- **A full disk.** The table leaves the last 16 MiB to the log or journal beside it, and goes on when there is room again.
