# Freeing files without holding up syncs

**Problem.** On ext4, retiring 12 million records stalled writes for 33 ms in one run and 131 ms in another, against a bound of 100. On tmpfs, 288 million stalled them for 44 ms.
The table already paused for 20 ms between files of 32 MiB, and we had half blamed the busy machine.

**Cause.** We retired 20 million records under 10,000 writes a second, and looked at the p99 of each 100 ms. It rose from 40 ms to between 240 and 340 ms four times, 2 s apart,
which is once for each checkpoint that cleared runs. The file system is mounted with `discard`, so removing a file sends the drive a command for all of its blocks, and syncs wait behind that.
Five voters apply the same entry at the same moment, and here they share one disk. A write then waits for three such syncs in a row: its bytes, the log, and its note.

**Options.** A script timed a 4 KiB write and its sync, in a loop, while five processes each removed six files of 32 MiB. Each ran twice. With nothing removed, the longest sync took 1 to 10 ms.

| How files are freed | The syncs' p99, ms | The longest, ms |
|---|---|---|
| Whole, 20 ms apart, as before | 31, 40 | 31, 40 |
| Whole, 200 ms apart | 2, 6 | 31, 38 |
| **Shrunk by 4 MiB at a time**, 20 ms apart | 6, 5 | 15, 16 |

Longer pauses make the stalls rarer but no shorter. Only smaller steps shorten them. Mounting without `discard` would too, but that is the site's choice.

**Choice.** `RealDisk::remove` takes the name away, and a background thread shrinks the open file. After each step it pauses for three times as long as the step took, so tmpfs
loses little, and a busy disk is left alone for longer. It sits below every user, because the store's segments of up to 256 MiB and the log's files have the same cost.

Two things would have lost data, and both are guarded. A file that is cut short before its removal is durable can come back, cut short, after a power cut, so the folder is synced first.
And a file with another name, as in a backup made of hard links, is left whole.

**Figures.** `scripts/old-log retire 20000000` on ext4, shortened to 21 s, on real multicast. Other work kept the machine's load at 30 to 50, so the single runs vary.
"Before" is commit 23c7720, and "after" has other changes too.

| | Before | After |
|---|---|---|
| The worst p99 of any 100 ms before retiring, ms | 119, 55 | 71, 96, 121 |
| The same from the first `retire` on | 343, 213 | 69, 158, 123 |
| The longest stall of the run, ms | 58, 43 | 19, 50, 41 |
| From the last `retire` until nine tenths of the table is gone, s | 0.6, 1.4 | 1.4, 1.4, 1.0 |

None of these five runs repeated the stall of 131 ms, so that it had this cause is an inference. The 158 ms came 2.5 s after the table had shrunk.

**What it costs.** Free space lags by one file. On this disk, freeing a shift's table of 14 GB should take about 13 s in place of 9, by arithmetic.
