# Time and memory outgrow the job

## How it showed

Found by an independent test of the mount.

| Case | Before | After |
|---|---|---|
| Opening a finished series of 300,000 packs | `EIO` for ever | 0.1 s |
| `ls -l` of 800 series with 78 kB of metadata each | 1.4 GiB | 287 MiB |
| 24 readers of frames of 36 MB | 30 GB fetched, in 30 s | 0.87 GB, in 1.1 s |
| Four readers in order, once the link falls to 20 Mb/s | `EIO` | Every frame, the slowest in 14 s |

## Cause

A survey of every pack had to fit into one timeout, and was then thrown away. The cache of series did not weigh their metadata. The cache of bytes dropped frames that were half read. Fetching ahead knew no rate, and a read gave up although bytes kept coming.

## Fix

No timeout spans several requests, and a survey outlives its caller. A series of over 100,000 packs, or 10,000 raw ones, is laid out like a running one. Metadata is weighed. Each thread keeps the frame that it is in. No more is fetched ahead than arrives in a second, and a read that is `busy` goes on with twice the time.

## Test

`test_readers_of_more_than_the_cache_holds_fetch_each_frame_once`, `test_a_series_of_many_raw_packs_opens_without_a_survey` and `test_the_metadata_of_series_takes_bounded_memory` in `python/tests/test_mount_series.py`, and `on_a_slow_link_about_a_second_of_bytes_is_on_its_way` in `crates/mount/src/read_ahead.rs`.
