# The outside check after the last fixes, at 2fc36d84

Somebody who wrote none of the product or its judges ran [the outside check](../../scripts/outside-check/README.md) on a release build and wheel of 2fc36d84, with 3e015efd as the earlier release.
All 79 scenarios ran on seed 71 or 72, which were new, and 21 ran on both. Each had four cores, where it is made for eight, and `frames` had twelve. None was run again.

**98 of 100 runs passed, and no rule of safety was broken.** No acknowledged chunk was lost, changed or denied. Six of the 98 met an open bug that the suite excuses.

| What was recorded | How much |
|---|---|
| Writes | 2,905,761, of which 2,464,391 were acknowledged |
| Reads | 3.6 million, with ranges and the read-backs, and 291,161 lookups |
| Entries that followers and listings got | 2.8 and 2.6 million |
| Stops, each of one server or more | 214 power cuts (one ends each run), 90 kills, 86 pauses, 56 clean stops |
| Disks | 35 wipes, 80 losses or rollbacks of disks or logs, 24 slow, 9 full, 1 with rot |
| Network and load | 65 partitions, 17 slow links, 12 overloads |
| Judged | 78 million cases of 244 rules, for 74 of [the 183 promises](../../scripts/outside-check/promises.md) |

`--spoil` caught all 60 lies about a record of `mixed`, and all 53 about one of `partitions`.

## Breaches

| Run | Breach | Cause |
|---|---|---|
| `mixed`, seed 71, **failed** | D130: a writer along chains sent 1.17 bytes a byte for 6 s, where 1.1 is promised. The three other spans had 1.01, 1.01 and 1.04. | Two of 26 chunks were very probably sent twice. See below. |
| `fullness`, seed 72, **failed** | B8, D2, D7 and D37: 509 writes got `busy` for want of space, from 15 s on. None was acknowledged for up to 9.4 s. | `tier` archived nothing in the first 48 s, as in [the first pass](every-slow-job.md#what-fails-on-quiet-cores). Voters were away until 43 s, with gaps of about 2 s, and it waits until all have listened for 3 s, or most for 30 s. The oldest runs then waited until 67 s, which fits the hold of 30 s that a refused write takes. |
| `partitions` (both seeds), `multicast-minority`, `one-way-cuts`, `one-old-voter`, `upgrade` | B10: 22 of 3,809 reads in a minority did not get a committed chunk whose write had not been acknowledged. | [The open bug](../bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md). Each of the 15 chunks was in flight as the cut began, and its writer was told `no-majority`. All 74,046 such reads of acknowledged chunks were served. |

`shares`, which failed in the first pass, passed narrowly on both seeds. The modest beamline's p99 rose 1.6 and 1.8 times, where twice is allowed.

### Why D130 fails now and then

The writer sent 2.70 MB more than the same 26 chunks took on seed 72. Its two slowest writes, of 48 and 31 ms, had 2.68 MB together.
A writer names a further keeper when one is late (`sender/judge.rs`), and in a chain that costs it the whole chunk again. It may do so for one write in ten, and can save up six (`sender/timing.rs`). So nothing holds a short span to 1.1.

The record has no counters of the writer, so this is inferred. Two trials tested it:

- In the simulator, one writer sent 300 chunks of 2 MB, while one of three servers paused every 0.1 s. With no pause, or pauses of up to 10 ms, it sent 1.012 bytes a byte. With 20 and 40 ms it sent 1.026 and 1.034, mostly not as repairs, and the disks took extra copies.
- On real processes, with four writes a second, pauses of 60 ms did not bring it out: 1.012 and 1.019. They seldom fall within a write. With no faults, two runs had 1.011 and 1.033, which is one chunk more.

The rule stays as it is, so `mixed` and `mixed-versions` can fail on it. It has failed in two of ten spans.

## The rules of 3506bd6c, read by somebody else

No older rule became weaker. D119 was narrowed to what the manual says, and the list says so.

**The rule on HDF5 shapes was loosened too far.** Its failure was the judge's own: that `open` had no majority in reach, and HDF5 gives no error number for a failed `fstat`. But the rule now passes every failed `open` other than `ENOENT`.
We put four lies into a record, and a stricter judge catches them all:

| Lie | The judge of 3506bd6c |
|---|---|
| `RUN.h5` gives `EIO` on a calm cluster | passes it |
| HDF5 calls `RUN.h5` corrupt | passes it |
| A mount's listing gives `EIO` on a calm cluster | passes it |
| An evicted run takes a new ID during `recover` | catches it under D37, but not under D127 |

The stricter judge finds nothing new in the four mixed records here, or in the first pass's last record of `mixed`. It was applied once somebody else had read it.

- D131 and D132 judge only the paced writer, which sends four chunks a second. In their spans all writers of chunks and frames made about 13,700 writes. None got a transient error, and the longest took 0.41 s.
- D137 allows a call 26 s, which is five timeouts and a second. The longest in the first pass took 6.3 s.
- The 1.1 of D130 and the 0.5 s of D135 are in no page of the manual, so those rules ask for more than it does.
- An older rule allows a revoked client's key 5 s, where D29 says 0.25 s. D133 holds a server's key to 0.25 s.

## Not run

- The other 58 scenarios on their second seed, and the slow jobs that are not the outside check's, such as the soaks.
- The 109 promises for which these runs judged no rule.
- Real disks and separate machines. All ran on one machine, in tmpfs, so the power cuts are those of `dev fault`.
