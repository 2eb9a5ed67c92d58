# Healing and scrubbing use what is spare

## The problem

After a few seconds of load, `series.toml` and `heal-small.toml` spent 45 to 77 s in "waiting for healing to end". Healing was not the cause. That phase scrubs every server, and an urgent scrub read at most 8% of the link's rate,
100 MB/s there, with each small copy charged 32 KiB. So 5 GB took 50 s, and 172,000 copies of 1 kB took 56 s, on idle machines. Rebuilding had the same rate, and rested three quarters of the time beside any writer at all.

## The options

| | |
|---|---|
| Larger constants | [Turns of 40 ms gained 18%](healing-follows-the-hardware.md), and what suits NVMe starves writers on slow disks |
| Measure how busy each resource is | Not built. A server sees its port and its processors, but a disk that is always busy may still have most of its speed to give |
| Pace healing by its own delays, as LEDBAT does | Not built. It needs the delay of an idle path, and has none while writers run |
| **Watch how the writes fare** | Chosen. Whichever resource is short, writes queue at it |

The old rates and rests stay as a floor, so a cluster that is always overloaded heals as before. A *boost* multiplies them while writes take under 30 ms from offer to decision. [The protocol](../../docs/internals/placement.md#background-work) has the rule.
Only that threshold was tried. Draining and levelling fetch in the same way, and were not measured.

## Measured

Simulated with fitted costs, one seed each, before and after this change alone. No run lost a frame. All but the first and last rows are `rebuild-under-load.toml` with the settings shown.

| Load | MB/s rebuilt | p99 of writes, ms |
|---|---|---|
| `campus-rebuild.toml`, for each survivor | 431 → **832** | 30 → 33 |
| 300 MB/s | 649 → 1,327 | 11 → 11 |
| 1,600 MB/s from eight writers | 853 → 2,379 | 18 → 18 |
| 3,000 MB/s | 765 → 2,416 | 25 → 27 |
| Flat out, which is 4,540 MB/s both times | 220 → 220 | 75 → 75 |
| 600 MB/s, four racks with uplinks of 7.5 Gb/s | 414 → 628 | 30 → 49 |
| 600 MB/s, links of 100 Gb/s before disks of 300 MB/s | 245 → 305 | 57 → 58 |
| 1,200 MB/s, the same before disks of 500 MB/s | 360 → 531 | 43 → 51 |
| `last-copies.toml` | 178 → 358 | 29 → 30 |

The campus's earlier figure of 312 had become 431 through other work. The price is in the rows with narrow uplinks and slow disks, where the longest wait rose from 42 to 87 ms and from 68 to 100.

On 32 Zen 3 cores, the wait after `heal-small.toml` is now 4 s, and after `series.toml` 5 to 10 s.

## Small chunks

There `heal-small.toml` rebuilt 97,000 copies a second, in one run. Half of the cores were idle, but the leader's thread was 92% busy.
It searched ordered maps of IDs nine times for each chunk, and now does twice. On four cores that showed no gain: the leader kept about a tenth of all samples,
and the rate was 23,000 twice, against 26,000 and 28,000 in a build without an hour of other changes. Lookups of records and of their runs now lead its profile.
On the 32 cores, 3b06448a rebuilt **120,000 copies a second**, in one run. That build has other changes too.

## What is left

- Rebuilding stops at a fifth of the link, even in a cluster with one switch. A server that no writer uses just then cannot see that it fills an uplink.
- Where an idle write takes over 30 ms, as on slow disks, there is no boost while writers run.
- Only writes are watched. Readers share the disks with a boosted scrub, which keeps up to 16 MiB in their queues.

## The rules in detail, as of 0.3.0

| Work | Guaranteed rate for each server | Starts |
|---|---|---|
| Rebuilding copies | 8% of its link, and 100 MB/s at least | on the leader's advice |
| Claiming again | the same | after a session expiry |
| Urgent scrub | the same | when one damaged copy is found, or on `chunkcast scrub` |
| Routine scrub | all that it holds in a week, and 8 MB/s at least | a minute after the start, and after each pass |

A scrub, and claiming again, go round the IDs in a circle from a cursor that is saved every 10 s, so restarts cannot keep them from the last IDs.
Each covers only the copies that were there when it began, so it ends however fast chunks arrive.

Each runs at a quarter of its rate while ingest is busy. While any writes come, rebuilding also goes in turns. A turn
takes what the last one would have finished in 20 ms, from 2 to 64 MiB and up to 512 chunks. It then rests three times as long as that took, or
just as long if the next chunk has only one copy left.

The *boost* uses what is spare (`server/src/core/boost.rs`). It grows by a fifth every 50 ms, up to 128, while the server's writes take under 30 ms on average from offer to decision.
When they take longer, or ingest is busy or the log behind, it falls to a quarter. It multiplies the length of a turn, and all rates but the routine scrub's. Rebuilding stops at a fifth of the link.
