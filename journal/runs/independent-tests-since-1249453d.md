# Independent tests since 1249453d

Each ran on real processes, and was made by a model that wrote none of the fixes. The bugs have [their own files](../bugs/README.md).

| Part | Commit | What it checked | Finds |
|---|---|---|---|
| The core; the operator's tools; clients | 1249453d | about 210,000 calls; 857; about 30 | 0; 0; 1 |
| Records against the promises | 112db585 | 218,588 calls and 44 faults | 1 known, and a late put |
| The core | a162a55b | 564,463 calls and 170 faults | 4 |
| Clients and connectors, and their latest fixes | a162a55b | about 28,000 calls, 35,400 frames and 72 faults | 10 |
| The operator's tools | a162a55b | 967 operations, with 66 recoveries, 8 upgrades and 110 faults | 1 |
| Fixes of Python and the receiver | 14f13bd3, 2ce993eb | about 180 cases | 13 |
| Fixes of `recover`, archives and S3 | the same | about 3,000 S3 calls, 78 kills, and upgrades | 7 |
| Fixes of the store, drains and groups | the same | 963 chunks beside stalled disks, and 281 orders under 21 faults | 3 |
| The mends of those | 55f8d854 | about 1,200 S3 calls, and single cases | 5 |
| Records against the promises | 55f8d854 | 616,827 calls, 98 faults and 13 recoveries | [4, around `recover`](../bugs/recovery/bug-answers-about-withheld-ids.md) |
| The same | adfde62a | 91,948 calls, 15 faults and 4 recoveries | 1 more |

No record lost an acknowledged chunk or gave wrong bytes. About 20 of the finds were caused by fixes.

At 55f8d854 the simulator passed 2,000 new seeds, from 9,400,000.

## The outside check

All 75 scenarios ran on 14f13bd3 with seed 4104, on four cores of a machine whose load was 40 to 150. 62 kept every rule.

| Scenarios | Breach | Since |
|---|---|---|
| `partitions` | late and failed S3 calls as a cut begins | mended |
| `restored-voters`, `second-init`, `seven-voters`, `recover-without-a-server` | 13 puts outlasted their timeout | mended; the first three passed on adfde62a |
| `new-keys`, `rights` | they expect the answers of 4a446ef2 | mended; see below |
| `shares` | a p99 of 2.1 times its calm figure | known |
| `fullness` | `tier` evicted one run before two older ones | not traced; passed on adfde62a |
| `retire-in-a-full-cluster`, `restored-voters-without-a-rack`, `archives` | 14 writes were refused late or with another reason than the judge allows | not traced |
| `overheard` | its tap saw nothing, so it stopped, and 9 listed IDs had no recorded put | mended; see below |

They were taken up again on 3e015efd, with the same seed and on four full cores.

- `new-keys`: the old judge found 188 breaches of *holder-serves-acknowledged*. The new one lets a lone holder with no voter refuse an old chunk until every receipt is earned, and finds none in the same record's other 3,093 cases.
- `rights`: the old judge found 7 breaches of *is-answered*, all of writes in flight as their key lapsed. The new one allows just those. That run also had two refused rival writes withheld by `recover`, which the scenario does not expect.
- `overheard` failed every time, whatever the load. Its control expected to overhear a key with no limits, but every key's writes are now encrypted. Our first guess, that the tap started late, was wrong. The control is now a plain datagram, and both keys must be unheard.
- `fullness`, by reading only: `tier` evicts the oldest runs that it can. It passes over one that is still being archived, or that it is leaving alone after a failure, and stops once there is room. No data is at risk.

## CI

| Commit | Result |
|---|---|
| 1249453d | failed: [a race with compaction](../bugs/laboratory/bug-damaged-files-race-with-compaction.md) |
| a162a55b | passed once, and failed once: [a withheld ID](../bugs/laboratory/bug-withheld-id-needed-a-quick-machine.md) and [a scrub](../bugs/laboratory/bug-scrub-taken-for-a-report.md) |
| 2ce993eb | failed: [a starved receiver](../bugs/interfaces/bug-starved-receiver-falls-behind-beside-other-work.md) |
| 193a185c | passed, in 26 minutes beside other work |
