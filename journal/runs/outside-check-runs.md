# Runs of the outside check

Every run of `scripts/outside-check/run` since the fixes began, failed ones included. The ids are those of the [list of promises](../../scripts/outside-check/promises.md).
The machine was shared with builds and tests on its other cores. Clusters lived in `/dev/shm`, unless it says otherwise.

| Run | Commit | Seed | Cores | Scenarios |
|---|---|---|---|---|
| 1 | 9965eb5 | 101 | 5 | the 23 that the check had at fcecef5, with the judge of that time. Bugs 3 and 6 were not yet fixed |
| 2 | ac574a9 | 101 | 8 | the 12 new ones, from `doomed-holders` to `multicast` |
| 3 | c6a41f9 | 102 | 8 for each half, partly shared | the 23, `restored-voters` and `recover-on-both-sides` |
| 4 | c6a41f9 | 101 | 8, partly shared | `power-cuts` on a real file system: no breach |

Every scenario was staged. No run had wrong bytes, a second content, not-found for a known chunk, or a lost chunk.

| Promise | Run 1 | Run 2 | Run 3 | Where, and why |
|---|---|---|---|---|
| B5 | **780** | held | **815** | `starved`: reads are `unavailable` (bug 77) |
| B7 | held | **4** | **2** | `recover-on-both-sides`: a successor that is still shut, and may later yield, acknowledges retries of known IDs. The bytes and holders are right. New |
| B8 | **940** | held | **2,397** | `slow-voters`: 673 and 2,394 `no-majority` (bug 76). `overload`: 267 and 3 `unavailable`, just after the leader's restart (what is left of bug 70) |
| B9, D6 | held | **763, 141** | **594, 88** | `recover` behind a cut: writes there end `unavailable`, some only at their timeout, and not `no-majority`. That answer is intended, but the list does not allow it |
| B10 | **1** | held | **1** | `one-way-cuts`, `partitions`: a chunk that was committed at the moment of the cut, and never acknowledged, is `unavailable` beside its holder. Known |
| B11 | **3,527** | held | **3,397** | `starved`: `no-majority`, and 4 `unavailable` (bug 77). `overload`: 7 `unavailable` in run 1 |
| D3 | **1** | held | held | `slow`: one claim was still pending 30 s after the load. New; the cause is not known, and run 3 does not show that it is gone |
| D5 | **17** | held | **81** | `slow-voters`: reads are `unavailable` (bug 76) |
| B1 to B4, B6, B14 to B16, B19, D2, D4, D7, D9, D10, D12 to D15, D18, D19 | held | held | held | B15: 484,200, 147,717 and 556,861 chunks were read back |
| B12, B13, B17, B18, D8, D11, D16, D20, D22 to D25 | held | not checked | held | B18 and D23 to D25 only in part, as the list says |
| D17, D26 | not checked | held | not checked | D17 only for a second `init` |
| D1 | no breach | no breach | no breach | its rule counts a case only for an ID that nobody could read or write |
| D21 | not checked | not checked | not checked | |

## After the fixes

| Run | Commit | Seed | Cores | Scenarios |
|---|---|---|---|---|
| 5 | 2149260 | 201 | 8 | the 23 that the check had at fcecef5, with the judge of that time |
| 6 | 2149260 | 201 | 8 | the 12 new ones |
| 7 | eb0fa3c | 201 | 8 for each half | `multicast`, `frames`, `crashes`, `chaos` and `slow`, after a change to the sender: no breach |

Every scenario was staged, and none had wrong bytes, a second content, not-found for a known chunk, or a lost chunk. A run with seed 202 was stopped after 10 s to free the machine, and was not judged.

| Promise | Run 5 | Run 6 | Where, and why |
|---|---|---|---|
| B5 | **802** | held | `starved`: reads are `unavailable` (bug 77) |
| B8 | **30** | held | `slow-voters`: `no-majority` (bug 76) |
| B10 | **7** | held | `partitions`, `one-old-voter`: four chunks that were committed at a cut and [never acknowledged](../bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md). By the times and the holders, nobody on that side knew |
| B11 | **3,464** | held | `starved`: `no-majority`, and 2 `unavailable` (bug 77) |
| B1 to B4, B6, B7, B9, B14 to B16, B19, D2 to D7, D9, D10, D12 to D15, D18, D19 | held | held | B15: 634,477 and 136,024 chunks were read back |
| B12, B13, B17, B18, D8, D11, D16, D20, D22 to D25 | held | not checked | B18 and D23 to D25 only in part |
| D17, D26 | not checked | held | |
| D1 | no breach | no breach | as above |
| D21 | not checked | not checked | |

- **`scripts/black-box`**, on 2149260 and 3 cores: all 21 scenarios passed.
- **The 78 scripts that the known bugs came with**, unchanged, on b2eee8e and 12 cores: 73 said `ok:`. Four said `BUG:`, those of the open bugs 73, 76, 77 and 78.
  `recover-fails-with-many-server-names` said `setup:`; [its port](../bugs/recovery/bug-27-recover-with-many-names.md) said `ok:`. Nine that bear on the sender were run again on eb0fa3c, and said `ok:`.
- **The tests that they came with** are all in the repository by name, but for the two of bug 31, which tests that count reads replace. Those two passed unchanged on 2149260.
  The two of bug 78 and the one of bug 80 are expected to fail.

## On 73309cf

| Run | Seed | Scenarios | The machine's load, on 32 cores |
|---|---|---|---|
| 8 | 301 | the 23 that the check had at fcecef5, with the judge of that time | 40 to 95 |
| 9 | 301 | the 12 from `doomed-holders` to `multicast`, and nine of the ten newest; not `recover-with-full-disks` | 20 to 250 |

Each had 8 cores, which it shared with builds and with the trials below. Every scenario was staged, and none had wrong bytes, a second content, not-found for a known chunk, or a lost chunk.

| Promise | Run 8 | Run 9 | Where, and why |
|---|---|---|---|
| B5 | **412** | held | `starved`: reads are `unavailable` (bug 77) |
| B8 | **1,006** | held | `slow-voters`: `no-majority` (bug 76) |
| B10 | **14** | held | `partitions`, `one-old-voter`: chunks that were committed at a cut and [never acknowledged](../bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md) |
| B11 | **3,351** | held | `starved`: `no-majority`, and one `unavailable` (bug 77) |
| D6, D15 | held | **2, 89** | `second-init`, while the load was near 200: late answers, all in the two processes that make a client for each call. Most likely they lacked a processor; that is not proved |
| B1 to B4, B6, B7, B9, B14 to B16, B18, B19, D2 to D5, D7 to D10, D12 to D14, D18, D19 | held | held | B15: 544,369 and 293,002 chunks were read back. B18 only in part |
| B12, B13, B17, D11, D16, D20, D22 to D25 | held | not checked | D23 to D25 only in part |
| D17, D21, D26 | not checked | held | D21: 20,000 replays at most after a power cut changed no count, and a flooded server stayed under 100 MB. No flaw was planted to show that these two rules can fail |
| D1 | no breach | no breach | as above |

The 78 scripts that the known bugs came with, unchanged: 73 said `ok:`, those of bugs 73, 76, 77 and 78 said `BUG:`, and `recover-fails-with-many-server-names` said `setup:`, all as before.
The judge caught all 49 lies of `--spoil`.

**Trials of the ten newest scenarios**, on 73309cf unless it says otherwise:

| Scenario | Seed | Outcome |
|---|---|---|
| `recover-with-full-disks` | 1 | **`recover` did not end** ([a new bug](../bugs/recovery/bug-full-disk-after-a-retirement-holds-up-recover.md)), and 3 calls ended late (D15). It did not end with half of the fix either, nor in two shorter trials |
| The same, with the fix, in a debug build | 1, 301 | `recover` ended all four times. **16 and 15 calls ended late** (D15), in the processes and at the load of run 9's |
| `slow-fsyncs`, first form | 1 | **A write was still `busy` after 60 s.** The load began two runs every 8 s, and each takes two fsyncs, so the disk was past its capacity. Over 170 s, about one write in eight ended. Four breaches of B5 were the scenario's own fault |
| The same with one run, and the same limit | 2 | Held |
| `logs-put-back-beside-the-stale` | 1 | Not staged, since its cut was too short |
| The same | 2 | **3 `busy`** (B8). Frames took over 2 s before the first fault, on cores that a build and the 78 scripts shared |
| The other seven | 1 | Held |

After run 9, `strangers` got a fifth flood, and now measures growth from the second, because the first does not fill the room for unfinished handshakes.
That form held with seed 301. `second-init` was run once more with that seed, to see whether the late answers come back, and held; that does not undo run 9.

**A review of the three drafts that were changed,** by someone who did not write them, from the records and the code. No scenario was run again.

- **`slow-fsyncs`: the limit was wrong, but the change also hid a bug.** B18 is about a slow receiver that a group can do without. Among three servers every write needs it, `busy` is a fair answer, and nothing promises 60 s.
  But the load was only four small writes a second, and the trace shows batches of up to 50 s. On so slow a disk [a write could never end](../bugs/storage/bug-write-never-ends-on-a-very-slow-disk.md), which is now mended and has a test in the simulator.
  The form with one run is weaker than the first, and no longer covers many runs on a slow disk. The first form would most likely still miss its 60 s.
- **`strangers`: the change is fair.** Each of a server's two ports keeps up to 2,048 unfinished handshakes, and a flood opens 1,500 at each, so only the second fills them. Three floods still follow the baseline, against the same 32 MB, and the first form had
  held in run 9. Neither form bounds the level itself, or would see a leak of under about 100 bytes for each datagram.
- **`logs-put-back-beside-the-stale`: the draft was wrong.** Its cut of 5 s ended while the logs were still being put back, so the scenario said that it was not staged. No rule had been broken, and no limit or rule changed. The stale voters now miss more.

## Trials while the new scenarios were written

All had seed 1, on 5 cores that two runs often shared, so their breaches of limits on time say little.

- **fcecef5** fails `doomed-holders` (B1), `hasty-wipes` (D19), `old-voters-after-a-power-cut`, `restored-voters` and `second-init` (B3, B4, B16), `recover-without-a-server` (B16)
  and `recover-on-both-sides` (D18). `several-disks` showed only two `busy` answers there, so it is not known to catch bugs 4 and 12. Two earlier forms of `hasty-wipes` caught nothing. The other four were not tried on it.
- **c3c6a6f:** a shut successor in a minority confirmed placements (D4), which 60ad6f8 mended, and said `busy` (B9, D6). Six calls ended late (D15), and five writes were refused without cause (B8, B11).
  `multicast` (B7, B9, D4) and `exports` (B5) failed by faults of their own: `dev exec` gives all clients one place, so none can be cut off, and followers saw a run that the record had no puts for.
- **ccc0354:** `multicast`, `exports` and `several-disks` held, and the judge caught all 49 lies of `--spoil`.

## Simulator seeds

| Commit | Seeds | Result |
|---|---|---|
| 3159ae5 | 379 | Failed *retired-freed*; mended in b2eee8e ([bug 56](../bugs/storage/bug-56-one-full-disk-stops-the-others.md)) |
| b2eee8e | 8,000,000 to 8,001,999 | All passed |
| 2149260 | 9,000,000 to 9,009,999 | All passed |

While the fixes were landing, seeds 1331 and 1834 failed and were mended, and 2301 showed [a gap in the checker](../bugs/laboratory/bug-checker-knew-of-no-roll-call.md).

## On af8cc1d

| Run | Seed | Scenarios | The machine's load, on 32 cores |
|---|---|---|---|
| 10 | 302 | the 23 that the check had at fcecef5, with the judge of that time | 33 to 69 |

It ran once, on 8 cores, beside the full CI and the 78 scripts. Every scenario was staged, and none had wrong bytes, a second content, not-found for a known chunk, or a lost chunk. The 22 newer scenarios and `--spoil` were not run.

| Promise | Run 10 | Where, and why |
|---|---|---|
| B10 | **7** of 1,126 | `one-way-cuts`, `one-old-voter`: four chunks that were committed at a cut and [never acknowledged](../bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md). Six reads were `unavailable` and one `busy`. All 23,416 reads of acknowledged chunks were served |
| B11 | **417** of 97,003 | `starved`: `no-majority`, [as when voters give no sign for 1.4 s](../bugs/consensus/bug-slow-majority-or-none.md). New clients met it for 10 s, and three older ones for 1 to 4 s. Run 8 had 3,351 |
| B5 | held | `starved` had no `unavailable`, but 348 reads and lookups said `busy`, which the judge allows under overload |
| B8 | held | `slow-voters` refused no write as `no-majority` |
| B1 to B4, B6, B7, B9, B12 to B19, D2 to D16, D18 to D20, D22 to D25 | held | B15: 564,207 chunks were read back. B18 and D23 to D25 only in part |
| D1 | no breach | as above |
| D17, D21, D26 | not checked | |

The 78 scripts that the known bugs came with, unchanged, run once on 8 cores: 77 said `ok:`, now with those of bugs 73, 76, 77 and 78, and none said `BUG:`.
`recover-fails-with-many-server-names` said `setup:`, as before; [its port](../bugs/recovery/bug-27-recover-with-many-names.md) said `ok:`.

**A review of two changed tests,** by someone who did not write them. Neither was run against a build without its fix.

- **The starved receiver's spool (b8e9734): stricter than the form just before it, but not as strict as the first.** The form before allowed a burst 60 s. Each burst still has that limit, and one must now take under 3 s, which is about the rate that the first form asked for.
  But the first form held 191 of 200 messages to 1 s each, at the only try, beside 30 busy processes. This one takes the best of many tries, so a spool that is late only now and then passes. The threads that hash never run, so the bug's cause is still caught.
- **`last-copies-wait-their-turn` (af8cc1d): the change is fair.** The reads, their one try and their 8 s are the same. The old wait also ended while a running server was still unheard, and a last copy is [meant to be `unavailable`](../bugs/security/bug-lies-to-a-successor.md#cost) until that one has reported.
  If no server is late, both waits end at the same call. If one is, the healer can gain a further `recover` on the readers, which took 2 s in one trial. The script said `ok:`.

In the simulator, seeds 7,100,000 to 7,109,999 all passed, and [9,990 of 10,000 heavy ones](../bugs/transport/bug-slow-writers-on-heavy-seeds.md).

## On fb2ecd9, 9913b95 and f6d8826

| Run | Commit | Seed | Cores | Scenarios | The machine's load, on 32 cores |
|---|---|---|---|---|---|
| 11 | fb2ecd9 | 401 | 4 | the 22 from `doomed-holders` to `strangers` | 30 to 154 |
| 12 | 9913b95 | 401 | 4, at the end shared with a build and run 13 | the five new ones, from `retired-parts` to `retire-in-a-restored-log`; `upgrade` was from 881a991 | 35 to 77 |

Each ran once, on a release build. Every scenario was staged, and none had wrong bytes, a second content, not-found for a known chunk, or a lost chunk. On fb2ecd9 the judge caught all 49 lies of `--spoil`.

| Promise | Run 11 | Run 12 | Where, and why |
|---|---|---|---|
| B10 | **6** of 600 | held | `multicast-minority`: one chunk that was committed at a cut and [never acknowledged](../bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md). All 8,581 and 10,412 reads of acknowledged chunks were served, or `busy` under overload |
| D6, D15 | **5** of 15,189, **1** of 1,107,210 | held | `wrongly-trusted-disks`: five refusals in one process took 2.23 s, and a read with a timeout of 2 s took 3.7 s. The load was 47 to 99, and the client processes noted stalls of up to 1.6 s around both. Most likely they lacked a processor; that is not proved |
| B1 to B9, B11, B14 to B16, B19, D2 to D5, D7 to D9, D12 to D14, D18 | held | held | B15: 318,633 and 121,211 chunks were read back |
| B18, D10, D17, D19, D21, D26 | held | not checked | B18 only in part |
| D23 | not checked | held | `retired-parts`: of 40 uploads, 29 were confirmed and whole, 8 were refused as `retired` and left their IDs free, and 3 were killed and left a whole file or none |
| D1 | no breach | no breach | as above |
| B12, B13, B17, D11, D16, D20, D22, D24, D25 | not checked | not checked | |

**`retired-parts` fails on 881a991,** with seed 1 and no load beside it: 12 of 40 confirmed files [had lost a part](../bugs/interfaces/bug-part-retired-during-its-upload.md). The other four new scenarios were not tried on a build without their fixes.
`overloaded-readers` got 1,325 `busy` answers to reads. None of the five was changed after its first run.

| Run | Commit | Seed | Cores | Scenarios | The machine's load |
|---|---|---|---|---|---|
| 13 | f6d8826 | 402 | 8 | the 23 that the check had at fcecef5, with the judge of that time | 38 to 86 |
| 14 | f6d8826 | 402 | 8 | `recover-with-full-disks` and `recover-interrupted`, since `recover` had changed after run 11: no breach | 26 to 54 |

Each ran once, on a release build. Every scenario was staged, and none had wrong bytes, a second content, not-found for a known chunk, or a lost chunk. No commit after f6d8826 was checked.

| Promise | Run 13 | Where, and why |
|---|---|---|
| B10 | **18** of 1,008 | `partitions`: five chunks whose writes began under 20 ms before a cut, and that were [never acknowledged](../bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md). All 27,082 reads of acknowledged chunks held |
| B11 | **92** of 95,590 | `starved`: `no-majority`, [as when voters give no sign for 1.4 s](../bugs/consensus/bug-slow-majority-or-none.md). 60 were new clients', and 32 came from one older client as the starving began. Run 10 had 417 |
| D15 | **3** of 1,492,913 | `starved`: writes with a timeout of 5 s ended as `conflict` after 7.1 s, in clients that noted no stall. New; see below |
| B1 to B9, B12 to B19, D2 to D14, D16, D18 to D20, D22 to D25 | held | B15: 575,658 chunks were read back. B18 and D23 to D25 only in part |
| D1 | no breach | as above |
| D17, D21, D26 | not checked | |

**The late `conflict`.** After a conflict, `Files::put` looks the ID up, to see whether it holds the same bytes in other parts, and that lookup gets the whole timeout anew. fcecef5 has that step too.
It needs no starved host. With `delay_us = 100000` on the relay, a put of other bytes with a timeout of 1.1, 1.2, 1.3 or 1.4 s ended as `conflict` after 1.7 s. It was open at f6d8826.

The 78 scripts that the known bugs came with, unchanged, run once on f6d8826, six at a time on 8 cores: 77 said `ok:`, and none said `BUG:`.
`recover-fails-with-many-server-names` said `setup:`, as before; [its port](../bugs/recovery/bug-27-recover-with-many-names.md) said `ok:`.

| Run | Commit | Seed | Scenarios | The machine's load |
|---|---|---|---|---|
| 15 | b0b232e | 403 | the 23 that the check had at fcecef5, with the judge of that time, and five of the newer ones | 19 to 59 |

It ran once, on a release build. Every scenario was staged, and none had wrong bytes, a second content, not-found for a known chunk, or a lost chunk. 621,831 chunks were read back.

| Promise | Run 15 | Where, and why |
|---|---|---|
| B10 | **23** of 1,038 | `partitions` (22) and `one-way-cuts` (1): chunks that were [never acknowledged](../bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md) |
| B11 | **267** of 89,473 | `starved`: `no-majority`, [as when voters give no sign for 1.4 s](../bugs/consensus/bug-slow-majority-or-none.md) |
| D15 | held | 1,507,334 calls. The [late `conflict`](../bugs/placement/bug-late-conflict.md) did not return |
| The others that were checked | no breach | |

The 78 scripts, run once on b0b232e: 77 said `ok:`, none said `BUG:`, and `recover-fails-with-many-server-names` said `setup:`, as before.

## On 9799efd

| Run | Seed | Scenarios | The machine's load, on 32 cores |
|---|---|---|---|
| 16 | 501 | the 23 that the check had at fcecef5, with the judge of that time | 40 to 143 |
| 17 | 501 | the five new ones, from `fenced-and-drained` to `retire-in-a-full-cluster` | 85 to 143 |
| 18 | 501 | `upgrade`, `retired-parts`, the six older `recover-*`, and the second form of `retire-in-a-full-cluster` | 48 to 182 |

Each ran once, on a release build, and upgrades were from 97fe7f1. All had the same 4 cores, half of what the check is made for, and two shared them at a time: 16 with 17 and 18, and then 18 with `--spoil` and the 78 scripts.
Run 17 and the first three scenarios of run 18 had a lower priority. Every scenario was staged, and none had wrong bytes, a second content, not-found for a known chunk, or a lost chunk. These runs say nothing of later commits.

| Promise | Run 16 | Run 17 | Run 18 | Where, and why |
|---|---|---|---|---|
| B8 | held | **1** of 72,414 | held | `upgrade-with-stale-voters`: a put of 4 MB was `busy` after its 5 s, although another writer had the same bytes acknowledged under that ID within 0.7 s. Two emptied voters were starting, and that client's other puts took up to 2.9 s. It may have lacked a processor; the cause is not known |
| B10 | held | held | **1** of 6 | `upgrade`: a chunk that was committed at a cut and [never acknowledged](../bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md). Run 16 had 683 such reads. All 9,557, 432 and 5,830 reads of acknowledged chunks held |
| B11 | **6** of 100,805 | held | held | `starved`: new clients were told `no-majority`, [as when voters give no sign for 1.4 s](../bugs/consensus/bug-slow-majority-or-none.md). Run 15 had 267, on other cores and with another seed |
| D10 | held | **1** of 3 | held | `retire-in-a-full-cluster`, by a fault of its first form; see below |
| D15 | held | held | **21** of 532,786 | `recover-with-full-disks` (20) and `recover-interrupted` (1): calls ended up to 3.5 s after their timeouts, 17 of them in processes that make a client for each call. Four of the 78 scripts shared the cores, the load was 120 to 182, and clients noted stalls of up to 2.3 s. Most likely they lacked a processor; that is not proved |
| B1 to B7, B9, B14 to B16, B19, D2 to D9, D12 to D14, D18 | held | held | held | B15: 386,950, 97,964 and 147,672 chunks were read back |
| B12, B13, B17, B18, D11, D16, D20, D22, D24, D25 | held | not checked | not checked | B18, D24 and D25 only in part |
| D17 | not checked | held | not checked | `fenced-and-drained`: all 22 drains said to keep the disk |
| D19 | held | held | not checked | |
| D23 | held | held | held | only in part |
| D1 | no breach | no breach | no breach | as above |
| D21, D26 | not checked | not checked | not checked | |

**`retire-in-a-full-cluster` was changed after run 17.** Its first form retired each file's part straight after its ID. Once two parts were freed, `status` said `healthy`, and `retire` refused to give up the third upload, as it is meant to while there is room.
It now gives up all the IDs before it frees any part, and demands the same of each. It has since been [reviewed](#on-02851ec).

None of the five new scenarios was tried on a build without its fix, so they are not known to catch those bugs. No promise forbids an election, so `stalling-voters` does not count them.
The judge caught all 49 lies of `--spoil`.

The 78 scripts that the known bugs came with, unchanged, run once, four at a time: 76 said `ok:`, and none said `BUG:`. `recover-fails-with-many-server-names` said `setup:`, as before.
So did `retire-stalls-voters`, which found the machine too busy to tell a stall.

## On 02851ec

Run 19 had `full-disks`, `new-keys` and `retire-in-a-full-cluster`, once, with seed 502, on 4 cores and at a load of about 40 to 55. All were staged, no promise was broken, and 49,530 chunks were read back.
The servers were a release build, but the clients were a debug build of the Python package from a slightly earlier commit.

**A review of `retire-in-a-full-cluster`,** by someone who did not write it. The first form is not in the history, so it was judged by its record. **The change is fair.**
The record has `status` say `healthy` from just after the second part was freed, and the third `retire` ran then. D10 and [the documents](../../docs/guide/files.md) promise to give an upload up only in a full cluster.
The second form demands exit 0 of the same two commands for each file, and also asks to retire the parts of the uploads that were spared. It no longer demands that a part is freed while the cluster is surely full, except for the first.
The record also shows that the cluster was `full` again 1.2 s later. So beside running writers, an operator who frees several uploads may be told `not-found` for one, and must try again. Nothing is retired or lost by that.

**The `busy` of run 17** is still not explained for certain. In its 5 s, client processes stood still for up to 1.3 s, and writes of a few kilobytes took up to 2 s. The only other put of that moment that raced the same bytes took 3.5 s.
So two clients were made to put 4 MB within 0.2 s of each other, under one ID or under two, on 8 servers and with a timeout of 5 s. The last three rows had three such pairs at once.

| The servers | One ID | Two IDs |
|---|---|---|
| Run freely: as they are, with two voters emptied, also with a bound on one writer's rate, or with a delay of 20 ms | 480 puts, the slowest 0.5 s | 160, the slowest 0.5 s |
| Are each stopped for 160 ms in 200, with and without two emptied voters | 106, the slowest 2.8 s | 106, the slowest 1.7 s |
| The same, with no voter emptied | 242, **4** over 1.5 s | 252, none |
| The same, with two emptied | 226, **5** over 1.5 s | 238, none |
| Are each stopped for 300 ms in 340 | 132, 5 over 4 s, and **both puts of one pair `busy`** | 142, 2 over 4 s, none failed |

On starved servers, then, a put that races the same bytes is slow more often than one that does not. Why was not traced, and run 17's very case, one put acknowledged early and the other `busy`, did not come back.
`busy` is a fair answer from starved servers, and no put had another error. No test shows this.

## On c6a2583

| Run | Seed | Scenarios | The machine's load, on 32 cores |
|---|---|---|---|
| 20 | 502 | the 23 that the check had at fcecef5, with the judge of that time | 34 to 82 |
| 21 | 503 | the same | the same |

They ran once and side by side, each on 8 cores that other work could also use, and in a network namespace of its own. The program and the Python package were release builds of that commit.
Every scenario was staged, and none had wrong bytes, a second content, not-found for a known chunk, or a lost chunk. Both runs failed, by two known bugs.

| Promise | Run 20 | Run 21 | Where, and why |
|---|---|---|---|
| B10 | **4** of 1,281 | **4** of 1,035 | `partitions` (three chunks) and `one-way-cuts` (one): committed at a cut and [never acknowledged](../bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md). All 22,479 and 22,601 reads of acknowledged chunks held |
| B11 | **96** of 83,656 | **180** of 89,213 | `starved`: `no-majority`, [as when voters give no sign for 1.4 s](../bugs/consensus/bug-slow-majority-or-none.md). Run 16 had 6, and run 15 had 267 |
| B1 to B9, B12 to B19, D2 to D16, D18 to D20, D22 to D25 | held | held | B15: 595,232 and 620,123 chunks were read back. B18 and D23 to D25 only in part. B12, D23 and D24 have no rule of their own in that judge, and count under the others |
| D1 | no breach | no breach | as above |
| D17, D21, D26 | not checked | not checked | |

The 78 scripts that the known bugs came with, unchanged, run once, four at a time: 77 said `ok:`, and none said `BUG:`. `recover-fails-with-many-server-names` said `setup:`, as before. `--spoil` was not run.

## On e674347

That commit changed `recover` after runs 20 and 21 had begun, so they say nothing of it. Run 22 had the eight scenarios whose names begin with `recover`, `upgrade-with-stale-voters` (from 97fe7f1) and `fenced-and-drained`.
It ran once, with seed 504, in three parts on 8 cores each, at a load of 32 to 45. The program was a release build, and the clients were those of c6a2583, whose code is the same.
Every scenario was staged, and none had wrong bytes, a second content, not-found for a known chunk, or a lost chunk.

| Promise | Run 22 | Where, and why |
|---|---|---|
| B3 | **1** of 16,968 in that scenario | `recover-beside-the-log`: a generation went back. New, and open; see below |
| B1, B2, B4 to B11, B14 to B16, B19, D2 to D10, D12 to D15, D17 to D19 | held | B15: 168,105 chunks were read back |
| D1 | no breach | as above |
| The others | not checked | |

**An unconfirmed generation that is too high.** An admin had begun `recover` in a minority. A client on that side was told generation 1,128,498 with holders 5, 7 and 8, marked unconfirmed. Two seconds later the live log told another client
generation 2 with holders 1, 3 and 5, confirmed. Only a successor's generations start so high, so the first answer is a placement of the successor, which was still shut. The size was right in both.
[The promise](../../docs/reference/promises.md) that answers through a majority never go back held. But it allows an unconfirmed answer only to be of an *earlier* generation, so a client that keeps the highest one would prefer the shut successor's.
The judge was not changed, and the scenario was not run again. Whether earlier commits do the same is not known. It is [a known issue](../bugs/recovery/bug-shut-successors-generation.md).

## The other checks, on nearly the same code

Each ran once, on a release build, beside other work.

| Check | Commit | Result |
|---|---|---|
| `scripts/promise-check --seed 601` | 19302e9 | 19 of 19 scenarios |
| `scripts/black-box` | 19302e9 | 21 of 21 |
| `scripts/s3-tests` | 02851ec | 216 of 216 |
| The README's demo and walk-through, from a fresh clone with no root | c9f24ba | passed. `scripts/test` was not run that way |
| 10,000 simulator seeds from 4,000,000 | c6a2583 | 9,999; [the other](../bugs/laboratory/bug-checker-demands-impossible-writes.md) is a stall |
| 10,000 heavy seeds from 17,000,000 | 02851ec | 9,995; [the others](../bugs/transport/bug-slow-writers-on-heavy-seeds.md) are stalls or refusals, and one has been mended since |

## Two recoveries on a starved host

While [`--lost` for empty disks](../bugs/recovery/bug-recover-takes-the-operators-word.md) was written, two scenarios ran on a machine with a load of 250. No wrong answer was given, but four rules on time broke.
The causes were read from the records. The judge was not changed.

| Scenario | Rule | What the records show |
|---|---|---|
| `recover-without-a-server` | D7: one client had no write acknowledged for 24 s | It had no call in flight from 22.1 s to 40.2 s, and the log opened at 31 s. It had started 14 s late, and drops work that is overdue. Its first writes after that took 0.3 s |
| The same | D15: six writes with a timeout of 2 s took up to 4.1 s | Writes that began together ended up to 1.4 s apart, and a read that began later took 0.4 s. So the client's core ran, and its callers' threads did not. The judge allows only for the stalls of one watching thread, and that one once stalled for 4 s while other calls ended |
| `recover-lost` | B8 and D2: 23 writes of two clients said `busy` after 2 s | This was before the first fault. Those two took 1.0 to 1.5 s for a read, while another client's reads took 0.02 s and its writes 0.05 s. So the servers were well, and the two were short of processor time |

The first is the harness alone. The other two point to starved clients, but the records had no processor times, and were not kept.

Both scenarios then held at a load of 90. Next, only the clients were starved, on one core beside six busy loops. Their threads ran for 8 s in all, and waited 5,724 s for that core.
That broke D7 and B8 in `recover-without-a-server`, again with no wrong answer. D15's late calls did not come again, and `recover-lost` wrote too little to be staged.

## After the window, shared receipts and copysets

| Run | Commit | Scenarios | Puts, gets and locates | Chunks read back |
|---|---|---|---|---|
| 23 | 64afe3cf | 32 of the 57 | 2,030,258 | 757,411 |
| 24 | 3c74d093 | the other 25, about power cuts, old disks and `recover` | 1,544,606 | 450,265 |
| 25 | 3c74d093 | two new ones: `restored-voters-without-a-rack`, and the first form of `rack-stays-off` | 132,188 | 35,644 |
| 26 | c0dc0df7 | those two, `recover`, and 14 of run 23, as the window and the voter had changed again | 1,270,188 | 435,539 |

Each ran once, with seed 8101, by someone who wrote none of the code. The program and the package were release builds without LTO, and upgrades were from f7c1d65.
Two scenarios at a time, sometimes three, shared 8 cores with builds, each in a network namespace of its own. The machine's load rose to 217, on 32 cores.
Every scenario was staged, and none had wrong bytes, a second content, not-found for a known chunk, a lost chunk or a crash. Run 26 had no breach. These runs say nothing of later commits.

| Promise | Run | Breaches | Where, and why |
|---|---|---|---|
| B1 | 24 | **1** | `disks-put-back`: a named holder [had no record of an empty chunk](../bugs/storage/bug-empty-chunk-without-a-record.md). New; 7123c5e6 mends the store. The scenario has not run since |
| B10 | 23 | **1** | `partitions`: a chunk that was committed at a cut and [never acknowledged](../bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md). All 44,105 reads of acknowledged chunks in runs 23 and 24 held |
| B11 | 23 | **66** | `starved`: new clients were told `no-majority`, [as when voters give no sign for 1.4 s](../bugs/consensus/bug-slow-majority-or-none.md). Runs 20 and 21 had 96 and 180 |
| D15 | 24 | **9** | `wrongly-trusted-disks`: calls with a timeout of 2 s took 3.8 to 4.3 s, all in one process that makes a client for each call. The cores were never idle, the load was about 200, and clients noted stalls of up to 1.5 s. Most likely it lacked a processor; that is not proved |
| B3 | 24 | **12** | `recover`, by a fault of the scenario; see below |
| B5 | 25 | **4** | `rack-stays-off`, by a fault of its first form: two followers saw two probes, of which the record has no puts. It now has no probes, and D7 demands its writes |

**`recover` was changed after run 24.** Since a8f2e715 the judge allows an unconfirmed generation 0 only after a recorded recovery, and this scenario ran the command without recording it.
All 12 answers came while the command ran, and a copy of the record with that event added has no breach. The scenario now records it, and demands the same.

Copysets begin at 12 servers, which few scenarios have, and none used `resume`. The two new ones have 18. They were not tried on a build with a planted flaw. No scenario has seven voters.

## After the sender's one judge, on 4b736d4b

Run 27 had all 64 scenarios, once each, with seed 8202, by someone who wrote none of the code. The program and the package were release builds without LTO, and upgrades were from f7c1d65.
Up to three scenarios at a time, briefly four, shared 4 to 8 cores with builds and all of CI. The machine's load rose to 486, on 32 cores. The judge had no [allowance for full cores](../bugs/laboratory/bug-busy-on-two-full-cores.md) yet.

Of 3,685,765 puts, gets and locates, none had wrong bytes, a second content, or not-found for a known chunk. All 1,149,499 chunks were read back, and no server crashed. The run says nothing of later commits, some of which change the sender again.

Two scenarios did not get through their faults. `new-runs-during-recover` met [a new bug](../bugs/recovery/bug-slow-learner-holds-up-recover.md), which 7d6fdd3b mends. In `overload`, two of the first three floods never began.

| Promise | Breaches | Where, and why |
|---|---|---|
| B8, D2 | **11** | `busy` in `seven-voters`, `multicast`, `recover-beside-the-log` and `new-runs-during-recover`. The cores were idle for at most 0.3% of each call. Seven were frames; see below |
| D7 | **2** | `multicast` and `recover-on-both-sides`: a writer of frames got none through for over 4 s after a power cut; see below |
| D7 | **1** | `strangers`, by a fault of the judge, which is unchanged. The client writes every 2 s, and its one write in that span was rightly told `retired` |
| B10 | **26** | `multicast-minority` and `upgrade`: nine chunks that were committed at a cut and [never acknowledged](../bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md) |
| B10 | **1** | `overloaded-readers`: `unavailable` for an acknowledged chunk, to a reader that [asks for many times what its link carries](../bugs/transport/bug-overloaded-reader-is-told-unavailable.md) |
| B10 | **4** | `seven-voters` and `restored-voters-and-an-emptied-holder`: reads of acknowledged chunks said `busy` after 2 s, on full cores. One client had stalled for 1.9 s. The other had for 0.5 s, while all voters were paused, so its cause is not proved |
| B11 | **4** | `starved`: new clients were told `no-majority`, [as when voters give no sign for 1.4 s](../bugs/consensus/bug-slow-majority-or-none.md) |
| D6, D15 | **23, 129** | Late answers in eight scenarios, all in the processes that make a client for each call. Wherever it was looked up, the cores were idle for at most 0.2%, and those processes stalled for up to 5 s |
| D15 | **2** | `overload`: those two floods were ended before Python had set up their handler for the signal |

These runs followed, with the same seed. They do not undo run 27.

| Scenario | Why | Result |
|---|---|---|
| `new-runs-during-recover` | [Its stricter form](edited-fault-tests.md#the-outside-checks-scenarios-for-recovery), before and after the fix | Before, it was again not staged, with 1 `busy` (D2). After, it was staged and its probe was read back, with 1 `busy` (B8) and 15 late calls (D15), at a load of 220 |
| `seven-voters` | Its stricter form | 1 late call (D15), in a client for each call |
| `slow-fsyncs`, `recover-with-full-disks` | Their probes are now recorded | Held |
| `overload` | To stage it, with CI gone from the cores | Held |
| `recover-without-a-server` | To see whether its 38 late calls need full cores | Held, with the cores about 7% idle |

**Frames are slow after a power cut, on full cores.** In several records, puts of 4 MB took 2 to 5 s for the first 5 to 10 s, while small ones took 0.3 s, as frames had before the cut.
The cause was not found. Fresh windows may take the hosts' delays for queues. One run of each on two cores, with release builds, suggests that it has got worse:

| | f7c1d65 | 4b736d4b |
|---|---|---|
| `multicast`: a frame's mean time, in each of the first 4 s after the power cut | 1.2 to 1.7 s | 2.7 to 3.4 s |
| `crashes`, seed 1: `busy` with no fault to explain it | 1 | 8 |

## With rights, groups and the archive, on d66f1741

Run 28 had the same 64 scenarios, once each, with seed 8303, by someone who wrote none of the code. The program and the package were release builds without LTO, and upgrades were from f7c1d65.
Two or three scenarios at a time shared 8 cores with builds and other clusters. The machine's load was 40 to 210, on 32 cores.

Every scenario was staged. Of 3,785,649 puts, gets and locates, none had wrong bytes, a second content, or not-found for a known chunk. All 1,186,925 chunks were read back, and no server crashed.
Eight scenarios failed. The run says nothing of later commits.

| Promise | Breaches | Where, and why |
|---|---|---|
| B8, D2 | **31, 1** | `busy` in `partitions`, `crashes`, `old-voters-after-a-power-cut`, `disks-put-back` and `rot-and-drain`. All but one were frames. The cores were idle for at most 2.2% of each call, which is the likely cause; they were not run again on free cores |
| D7 | **6** | `rack-stays-off`: starting 15 servers after the power cut took 11 s, and [the log waits](../../docs/reference/promises.md) for more than the majority that the judge counts. Every client had a write acknowledged within 1 s of the last start |
| D7 | **2** | A writer of frames. In `several-disks` it waited likewise, until 0.4 s after the last start. In `strangers` it offered nothing for 1.3 s, and then one frame took 3 s, on cores that were 3% idle |
| B10 | **1** | `partitions`: a chunk that was committed at a cut and [never acknowledged](../bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md). All 34,780 reads of acknowledged chunks held |

Run 29 had the five new scenarios for D28 to D40, on 5e10d63b, with the same seed. Their users had 840,854 answers about frames and chunks, and all 192,015 known ones were read back.
Every scenario was staged, and all rules held but two.

| Promise | Breaches | Where, and why |
|---|---|---|
| D30 | **1** | `rights`: [`recover` adopted refused writes](../bugs/recovery/bug-recover-passes-a-quota.md), and left 566,980 bytes under a quota of 500,000. New |
| D31 | **2,218** of 2,443 | `series` and `groups`: a series' writer in a minority handed its frames back as `busy`, not `no-majority`. It gave its last try's error, and that try was too short to know. New |

Before it, nine trials on other seeds and earlier builds broke only that rule of D30. Two of them, of `tiers`, were not staged, since the scenario misread `runs --json`.
After them the cut was made longer, since no series' put had lain wholly within it, and the rule that D31 broke was added.
`--spoil` showed that the judge let a group deal a chunk that nobody had offered. With that mended, each new rule catches its lie. No flaw was planted in the program.

## After fewer statuses, on a9365289

Runs with seeds 8505 and 8606 were begun before these, and their results were lost. All that is known of run 30 is [one bug](../bugs/interfaces/bug-replay-says-unavailable-in-a-minority.md).

The latest changes to the protocol were first read, and no loss, wrong answer or hang was found:

| Change | Why it is safe |
|---|---|
| 1e8ca5d5, fewer statuses | Verdicts and failures are still sent at once, and every poll is answered. A held status has a timer. A writer still asks when its window is overdue, and at least every 500 ms |
| 5907ceb6, spares kept | It only chooses how wide a transfer goes |
| a01b9f8c, the cap on a favoured beamline | The capacity is never under the plain share, so the cap cannot stop a writer |
| d5e79c2c, fewer writes on few lanes | With no lanes, the usual number may still send |
| 39027f9e, a pack's further 5 ms | The limit counts from the pack's first frame, so it cannot be put off again. Its entry stays in the queue that `flush` empties |

Run 31 had all 75 scenarios, once each, with seed 8707, by someone who had written none of the code. The program was a release build, the package one without LTO, and upgrades were from f7c1d65.
Each scenario had 8 cores of its own, but for two small builds and some tests. The last three shared 16.

Every scenario was staged, and 69 passed. Of 4,398,717 puts, gets and locates, and 1,113,972 answers to the facility's users, none had wrong bytes, a second content, or not-found for a known chunk.
All 1,472,468 chunks, and those users' 222,577 frames and chunks, were read back. No server crashed.

| Promise | Breaches | Where, and why |
|---|---|---|
| D31 | **3** | `series` and `groups`: a replay in a minority [said `unavailable`](../bugs/interfaces/bug-replay-says-unavailable-in-a-minority.md). 45b8ab1e mends it |
| D30 | **1,732** | `rights`: [withheld IDs counted against a quota](../bugs/recovery/bug-withheld-ids-fill-a-quota.md). New, and open |
| D18, D8 | **2, 1** | `rights`, by a fault of the scenario, which does not expect `recover` to withhold those IDs |
| D8 | **1** | `seven-voters`, by a fault of the scenario. It allows its probe 20 s, but tries once. The fourth voter with a log started last, and voters then [listen for 2 s](../decisions/three-bad-disks.md), so the probe was told `no-majority` after 1.4 s. Other writes were acknowledged within 2 s of that start |
| B10 | **8** | `partitions` and `multicast-minority`: seven chunks that were committed at a cut and [never acknowledged](../bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md). All 75,606 reads of acknowledged chunks held |

Neither faulty scenario was changed or run again with that seed.

Run 32 had all 75 again, with seed 8808. The program was the same, and the package had 45b8ab1e, as it had from about the 23rd scenario of run 31. Two to four scenarios shared 16 cores, of which at least two were idle on average in each.

Again 69 passed. Of 4,295,521 puts, gets and locates, and 1,277,676 answers to the facility's users, none had wrong bytes, a second content, or not-found for a known chunk.
All 1,429,679 chunks were read back, and so were those users' 113,373 frames and chunks outside `series`. No server crashed.

| Promise | Breaches | Where, and why |
|---|---|---|
| B10 | **19** | `partitions`, `one-old-voter`, `recover-beside-the-log` and `multicast-minority`: seven chunks that were committed at a cut and never acknowledged. All 66,234 reads of acknowledged chunks held |
| D8 | **1** | `seven-voters`, as in run 31. Writes were acknowledged 1.9 s after the last start |
| D15, B5, D31 | **3, 20,025, 239,890** | `series` was not staged to its end, by a fault of the check; see below |

**A writer of `series` did not end on SIGTERM.** A debugger showed Python's signal handler waiting for a lock. The handler sets an event, and had interrupted the thread that waits on it.
So the scenario never ended, read back or retired its series. Its three followers were killed by hand (D15), the last listing showed their 20,025 chunks (B5), and no frame was read back (D31).
Both clients now set that event from another thread. That changes no rule, limit or load, and nobody else has checked it. `client.py` had it for most of this run.
`series` then ran once more with that seed, and held: all 755 puts in a minority were rightly refused, and all 87,010 frames were read back.

Neither run had `--spoil`, or a real file system.

## After the rule for trickling multicast, on 20f6bfbd

Runs 33 and 34 had all 75 scenarios, once each, with seeds 8909 and 9010, by someone who had written none of the code. The program was a release build, the package one without LTO, and upgrades were from f7c1d65.
In each run two or three scenarios shared 10 cores, with a small build and some tests. On average 1.8 cores were idle, and under one in the heavy scenarios.

| Run | Passed | Puts, gets and locates | Answers to the facility's users | Chunks, all read back | Those users' frames and chunks, all read back |
|---|---|---|---|---|---|
| 33 | 71 | 4,302,760 | 1,022,888 | 1,400,542 | 222,800 |
| 34 | 69 | 4,276,088 | 1,062,281 | 1,373,585 | 230,016 |

No call had wrong bytes, a second content, or not-found for a known chunk. No server crashed, though run 33's `series` did not reach that check.

| Run | Promise | Breaches | Where, and why |
|---|---|---|---|
| 34 | D30 | **1** | `rights`: a write was told `over-quota` as the quota rose, and [was stored all the same](../bugs/placement/bug-refused-write-lands-as-a-quota-rises.md). New, and open |
| 33 | B9 | **2** | `partitions`: [`busy` in a minority](../bugs/consensus/bug-busy-in-a-slow-minority.md), while two servers there restarted. New without slow links, and open |
| 34 | B10 | **4** | `partitions`, `multicast-minority` and `new-keys`: four chunks that were committed at a cut and [not acknowledged](../bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md). All 95,118 reads of acknowledged chunks held, in both runs |
| 34 | D41 | **1** | `shares`: the modest beamline's p99 rose from 146 to 339 ms, where twice is allowed. Half a core was idle, which is the likely cause. One further run, alone on 20 cores, had 76 and 77 ms |
| Both | D8 | **1, 1** | `seven-voters`, as in run 31. The probe was refused after 1.5 and 1.6 s, and writes were acknowledged after 1.9 and 2.0 s. A form that waits 2 s first held once on each seed, but [was undone](edited-fault-tests.md#three-faults-of-the-outside-check) |
| 33 | B1 | **15,417** | `series` was not staged to its end. The check's reader of segments crashed at a file that ended within a header, after the last power cut, and so left out all later files. The file was not kept. With [the reader mended](edited-fault-tests.md#three-faults-of-the-outside-check), one more run of that seed held |
| 33 | D7 | **2** | `strangers`, by a fault of the judge, which was not mended. Two writers put a frame every 2 s, and one frame of each was rightly told `retired` within 70 ms. The judge counts only acknowledgements, so it saw a stall of 4.2 s. No write was open for over 0.2 s |

Neither run had `--spoil`, or a real file system.

The last two changes were also read and tried, and no loss, wrong answer or new hang was found:

| Change | What was tried |
|---|---|
| e67b9820, trickling multicast | [85 settings, with and without it](../bugs/transport/bug-throttled-multicast.md#it-came-back-with-the-clocked-window) |
| 45b8ab1e, a replay in a minority | Replays, rivals and new frames, with a timeout of 5 s, through cuts of 3, 6.5 and 12 s. Just those whose time ran out in the cut said `no-majority`. Of the others, rivals got `conflict` and the rest were acknowledged |
