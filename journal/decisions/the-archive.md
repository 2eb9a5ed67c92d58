# An archive behind the cluster

**Problem.** A campus fills its disks in four days. In a trial as a facility, the only way out was `get -r` and `retire`. That deleted a frame which came after the copy, and broke every reference to the run's IDs.

Commits bf6da0f0 (the log), f141e887 (the archive and `tier`) and edc0196e. The options in the first two tables were weighed, not built.

## Where a run's stage lives

| Option | Weakness |
|---|---|
| A set in the state machine | It is copied into every checkpoint, grows for ever, and is lost with the voters' disks. An evicted ID would then be `not-found`, and writable. |
| A marker chunk in the run | It is not ordered with pending claims, and every write must look for it. |
| **A signed, numbered order, in the [retirement's](signed-retirements.md) row** | Three more records for each run on every disk. A listing of retired runs passes over the others' rows. |

The rule already read that row for each run around an ID, so a write reads nothing more. Servers already kept those orders, verified them before deleting, and handed them to a successor.
A successor hears them in any sequence, so each has a rank, and the highest counts.

## What an eviction leaves

| Option | Weakness |
|---|---|
| Every record, with no holders | The table grows for ever, by about 90 bytes a chunk, and nothing can rebuild it after `recover`. |
| Nothing but the manifest's digest | A follower of a wider prefix must merge the archives' orders by cursor. |
| **The digest, the run's totals and its feed** | 4 bytes a chunk stay. Clients merge listings. If `recover` had no table, the run's order is lost, and followers get it by ID. |

Clients read the archive themselves. Through the servers, an archive that hangs would take the memory and threads of ingest, and 120 machines would need its keys. The price is that the archive's own permissions must keep proposals apart.

## The format

- Names that a file system or S3 would change are packed, not escaped. Any escape must also be escaped, which makes ordinary names with `%` differ from their IDs, and long ones too long.
- Packs are named by their content. With numbered packs, an archiver that listed a run while an inner one was retired could replace a pack of an archive that was already the only copy.
- Resuming keeps no journal. It verifies what is there, which it would have to do anyway.
- Folders have their own code, since the read-back must drop the page cache and sync files that somebody else wrote. Buckets use `object_store`.
- Not built: BLAKE3's tree beside each chunk, with which a range would not need the whole chunk. Clients cache chunks instead.

## Speed

`scripts/archive-speed`, on 32 virtual Zen 3 cores with six servers and everything on tmpfs. The time includes sealing, reading back and recording. Nine runs each, of 1 to 4 GB; the slowest three met a busy host.

| Run | `archive`, median and range | Its CPU s/GB | `evict`, three runs |
|---|---|---|---|
| Chunks of 4 MB | **3.05 GB/s**, 2.37 to 3.64 | 3.7 to 4.5 | 10.3 to 12.6 GB/s |
| The same, with 1 GiB in flight in place of 256 MiB | 2.58, 1.84 to 2.95 | 4.0 to 5.2 | |
| Chunks of 16 kB | 0.91, 0.83 to 1.15 (57,000 a second) | 6.3 to 7.3 | 2.2 to 2.8 |
| One file of 3 GB | 1.00, 0.91 to 1.05 | 2.5 to 3.0 | 9.3 to 11.0 |

- More in flight was expected to help, and lost 15%.
- One file is written by one thread, since tmpfs locks it for each write. `dd` gave 1.4 GB/s, on another, busy machine. Four large files are copied at once.
- Small chunks are fetched with one request each, and hashed twice. No symbol had over 10% of a profile.
- On four busy cores that the servers shared, 4 MB chunks gave 1.15 GB/s, with the command alone taking 2.2 CPU s/GB.

Python, with 16 threads on those cores and a debug build, read an evicted run on tmpfs at 2.0 GB/s in chunks of 4 MB, and at 7,100 a second in chunks of 16 kB. That is one run. S3 was tested against MinIO, and not timed.

## Ten times the cluster's space

`scripts/archive-soak` wrote 8.4 GB, at 20 MB/s, to seven servers of 0.12 GB. That is 30 times what they hold with three copies.

| Seed | Faults | `tier` killed | Frames, of which evicted | Lost or wrong | Longest wait |
|---|---|---|---|---|---|
| 1, before rollbacks were among the faults | 59 | 162 times | 16,800; 16,680 | 0 | 0.27 s |
| 2 | 52 | 160 times | 16,800; 16,680 | 0 | 0.25 s |

## Mistakes

- `tier` first sealed any run with no commit for `archive_after_s`. After an outage that is every run, just as its writers return with their spools. It now waits for them.
- `evict` took an index page with bytes appended for sound, and `ls beam/1` said `retired` when `beam/1` was retired and `beam/10` lay in an evicted `beam`. The first runs of the tests found both.
- The S3 library's checksum crate has a C interface, which `libchunkcast.so` then exported (06dcdbae). `libchunkcast.a` still has those `crc_fast_*` symbols.
