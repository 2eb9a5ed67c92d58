# With no `disk_gb`, files and descriptors grew with a server's age

## How it showed

A soak of 37 minutes ended with 6.9 GB on the disks for 2.2 GB of copies, and its descriptors rose from 124 to 139.

## Cause

The number of files was steady, and their sizes rose. A recycled file never shrank, so it had the size of the largest segment that it had ever held, plus up to half
of that from growing ahead. Small runs then sat in large files. The bound on free files went by the sizes of those in use, and rose with them.

No descriptor leaked. Each file that had been written kept one until its run was retired, and each that had been read kept another, up to 320 in all.

## Fix

While unfilled ends take over an eighth of what is filled, the store cuts them off files that have had no write for 2 s. A store with `disk_gb` owns its space, and does not.
Every store closes descriptors that have not been used for 2 s.

`workloads/soak.toml` for 240 s on tmpfs, with six servers, no `disk_gb`, 40 chunks a second, and runs of 3 s of which four are kept. Live copies were 0.6 to 0.9 GiB.

| | f7c1d65 | With the fix |
|---|---|---|
| Segment files at 50 s and 240 s | 2,088 and 3,378 MiB | 1,228 and 1,207 MiB |
| Times the live copies, in the last minute | 3.4 to 4.3, rising | 1.3 to 1.4 |
| A server's descriptors for segments, at most | 29 | 9 |

That run looked for ends to cut four times a second; cf81fa50 looks every 2 s. Just after a retirement it was 1.9 times, since that run's files are kept for the next. The cost of growing a trimmed file again was not measured.

## Test

`space_and_descriptors_do_not_grow_with_a_stores_age`.
