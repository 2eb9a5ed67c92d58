# What the placement log can take

Larkspur needs 10,000 decisions a second, and 288 million records a shift. [placement.md](../../docs/internals/placement.md) says how the
log works.

All figures are single runs on a virtual machine with 32 AMD EPYC cores and one disk. Those marked *quiet* are from an otherwise idle one,
and those of whole writes are of commit 03a79d3 (`scripts/figures log-overload`). In the rest, other work kept it busy (load averages of 30 to 150).
Keys, checksums and fsyncs were on, and an fsync on tmpfs is free.

## Whole writes

```sh
chunkcast bench workloads/log-overload.toml [--dir /dev/shm]    # writes about 13 GB
```

10,000 small chunks a second through the relay for 20 s, with a power cut every 2 s and the leader killed.

| | Frames lost | Violations | p50, p99 | Decisions a batch |
|---|---|---|---|---|
| Disk, quiet | 0 of 199,999 | 0 | 37, 93 ms | 22 |
| Disk | 0 of 199,999 | 0 | 72, 287 ms | 41 |
| tmpfs | 0 of 199,999 | 0 | 29, 133 ms | 20 |

In the quiet run the longest wait was 267 ms, and the one election was for the killed leader.

It takes about 18 cores, 5 of them the relay's. Two earlier runs on disk failed. In one, at a load average of 245, the
conductor itself stood still for 13 s; 179,830 frames were lost, and 15 writers waited longer than is promised. The other
kept up for 18 s and then filled the disk. [The journal](../decisions/small-writes.md) has the profile.

## As the tables grow

An early version's capacity for small chunks once fell from 32,000 to 22,000 a second by 3.6 million chunks. To see whether that was the tables or the hosts, we ran
`chunkcast bench workloads/growing-table.toml --fabric multicast` twice on disk, on a busy machine, and read every thread's processor time for each 8 s.

| Chunks stored, millions | First run: chunks a second | µs for each | Second run: chunks a second | µs for each |
|---|---|---|---|---|
| 0.7 to 0.8 | 85,100 | 159 | 66,800 | 138 |
| 1.5 to 1.6 | 37,100 | 193 | 49,700 | 132 |
| 2.2 to 2.3 | 44,100 | 188 | 49,200 | 143 |
| 3.5 to 3.7 | 72,100 | 176 | 52,300 | 140 |

The work for each write shows no trend with the tables' size, and compaction is 2 to 6% of it. The first run's rate fell by more than half and came back while the tables only grew, so a
busy host is enough to explain the old figure. The IDs were in order. No run was on a quiet machine, where a small fall could still show.

## The log alone

```sh
chunkcast bench-log --json [--rate N] [--random-ids] [--records N] [--servers N] [--dir DIR]
```

Five ordinary server processes vote. Thirty stand-ins, each with a server's key and its own stream, claim chunks that are
named as 64 writers would name them, and 4,096 are kept undecided. Every outcome is checked, then the log's count of
chunks, then 200 records. A wait ends when all three holders have heard.

| On tmpfs, on a quiet machine | Decisions a second | p50, p99 | A voter's cores, memory |
|---|---|---|---|
| 30 s | **166,246** | 24, 42 ms | 1.1, 132 MiB |
| 15 s, `--records 30000000` | 149,973 | 26, 47 ms | 1.0, 129 MiB |
| 30 s, `--random-ids` | 93,161 | 43, 75 ms | 1.0, 130 MiB |

These and the quiet runs below are from after [the table](../../docs/internals/storage.md#tables) was replaced. None had a violation or an election. The bound is the voter's one thread.
With the old table, 60 s on a disk gave 130,996 a second, and 8 s of random IDs on a busy machine gave 78,061.

IDs in no order get slower as the table grows. The rule alone makes 89,000 a second at 12 million records
([why](../decisions/clearing-ranges.md)). Name chunks `run/index`, with leading zeros.

Offered too much, the log keeps its rate and servers say `busy`. That holds on starved links between voters too: `log-starved.toml` leaves
them 20 Mbit/s, and in the simulator the log keeps its leader and makes about 3,900 decisions a second. [The journal](../decisions/slow-is-not-dead.md) tells how.

## A shift of records, retired

```sh
scripts/old-log retire 288000000 --dir /dev/shm     # 75 GB, and six minutes
```

Each of five voters begins with a shift's records in 64 runs, and eighteen servers take 10,000 chunks of 1 kB a second for a minute. All
64 runs are retired after 15 s, and a voter is killed after 45 s. The old records have no chunks behind them, so the servers free nothing.

| On tmpfs, on a quiet machine | |
|---|---|
| Frames lost, violations, elections | 0 of 600,000; 0; 0 |
| Longest stall in the whole run | 44 ms |
| Worst p99 of any 100 ms | 56 ms before retiring, and 25 ms in the 30 s from then on |
| Slowest `retire` command | 85 ms |
| A voter's table | 14,462 MB, which is 50 bytes a record; 1,180 MB 5 s after the last command; 26 MB in the end |
| `ls` of a neighbouring run, as a command | 63 ms before, and 59 ms after |
| From the kill until a new voter votes | 3.5 s, of which 2 are `repair_after_s` |
| A server's peak memory | 141 MiB |

On ext4 with `discard`, removing the table's files used to hold up every sync, and one run stalled for 131 ms. They are now
[freed a little at a time](../decisions/freeing-files.md). With 20 million records, five voters on one disk and a busy machine, the longest stalls of three runs were 19, 41 and 50 ms.

## A dead voter that holds 100 million records

```sh
scripts/old-log replace 100000000 --seconds 130 --dir /dev/shm     # 35 GB
```

| The same load, on tmpfs, on a quiet machine | |
|---|---|
| Frames lost, violations, elections | 0 of 1,300,000; 0; 0 |
| p50, p99, longest stall | 12, 19 and 54 ms |
| From the kill until a new voter votes | 46 s |
| The largest log on any voter meanwhile | 86 MB, as in a calm cluster |
| A server's peak memory | 328 MiB |

The [snapshot needs no more log](../decisions/live-snapshots.md) for a larger table, only more time: about two minutes a shift, by arithmetic. A change of leader starts it over.
The search for what the dead server held reads 3 to 4 million records a second, in order of ID.

## The rule and its table alone

```sh
cargo run --release -p chunkcast-placement --example fill -- DIR MILLIONS [random|churn] [retire]
```

This is one voter with no Raft or network. Unlike the tables above, which are written in one go, this one grows by checkpoints and compactions.

| | Decisions a second, by fifths | Afterwards |
|---|---|---|
| `30 retire`, quiet | 323,000, 323,000, 309,000, 219,000, 226,000 | Retiring took 0.9 ms to apply and 29 ms to save. Of 1,764 MB, 184 were left. |
| `40`, busy | 217,000, 209,000, 233,000, 241,000, 274,000 | 2,382 MB |
| `20 churn`, busy: 1,700 nested runs retired, 300 kept | 232,000, 230,000, 225,000, 226,000, 214,000 | Level at 419 MB |

These sizes include 150 MB for the order of commits. That now takes about 4 bytes a record, and goes when a run is retired.
