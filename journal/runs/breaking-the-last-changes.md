# Breaking the changes from c3218d3d to dc79c858

A model that wrote none of these changes read each one to the protocol, the log and the store, and ran cases that their authors had not drawn. It also read every edit to a test or a judge.

## Found

| What | Proof | State |
|---|---|---|
| A client could take a datagram key that a thief knew (c1bba5b2). Under the rule before, it could keep one | A test on the core, which fails under each rule | [Mended](../bugs/security/bug-lost-revocation-shuts-out-a-writer.md) in 01ff49ef |
| A writer's clock that pauses costs up to a second (cc0169b5) | 12 drawn cases, whose longest waits grew 16 times | [Open](../bugs/transport/bug-paused-clock-passes-for-a-queue.md) |

The mend was also run on real processes. A running `put` went on after a lost and repeated revocation, and ended as `busy` when the kept order had been deleted.

No loss or wrong answer was found.

## The log and the store

| Change | What was looked for | Why it holds |
|---|---|---|
| Releases by disk | A copy that is freed although it is marked, or served, or newly written | The mark is read on exactly the disks that then free. Wants that come meanwhile are deferred with their own disks. A disk that is left out only keeps a copy |
| A log with no salt | A false record that counts as committed | With no seat nothing counts as committed, so it can only add a doubt |
| A folder with no seat | A successor that starts from a log's uncommitted end | That end is unsettled, and a missing table offers none |
| The promotion rule | A drain that never ends | A voter that lags and answers is waited for 30 s at most under one leader. The log has no voter to spare meanwhile, which is the rule's price |
| The leader's pool | Claims out of order, a line that starves, or commands lost with the lead | A line keeps its order, and a command that depends on its place waits for the whole pool. Some command always goes. A chosen entry that is forwarded is not joined again |

These ran in the simulator, at 064e9f08 with the mend:

| Run | Result |
|---|---|
| 120 seeds with hard disks, from 20,770,000 | All pass, with 988 faults |
| 90,000 small chunks a second on 24 servers, with four leaders paused, killed or cut off in 2 s. Two seeds | No frame is lost and no promise broken. The longest stalls are 341 and 265 ms, and at c3218d3d 252 and 253 ms. It was not checked that the pool was in use |

## The transport

[The patch](../patches/drawn-transport-faults.patch) draws a cluster, a transport, a load and one kind of fault on the switch model. The table has the longest wait at 9f74d042 as a multiple of that at c3218d3d, as a geometric mean.

| Fault | Cases | Multiple | Cases over 2 s, before and after |
|---|---|---|---|
| All links slow down briefly, again and again | 21 | 0.91 | 0, 0 |
| A changing quarter of the links is slow | 20 | 1.04 | 0, 0 |
| Changing servers briefly get no data | 17 | 0.68 | 1, 0 |
| The same, beside a crawling link | 21 | 0.62 | 1, 0 |
| One writer's link slows down | 21 | 1.09 | 0, 0 |
| All hosts stall | 14 | 0.99 | 0, 0 |
| Some servers get no large multicast | 21 | 0.81 | 1, 0 |
| Some servers get no large packets | 19 | 0.57 | 2, 1 |
| Some servers lose 30% of the data | 19 | 1.04 | 0, 0 |
| Forwarders lose data, and one loses all | 20 | 0.98 | 0, 0 |

The worst single changes were from 713 to 1,403 ms, and from 466 to 806 ms. In an earlier batch of 84, one went from 1,879 to 3,151 ms: three servers of six were deaf, and the others' links were too small for the load.

Another 15 cases are left out, because they failed before (12) or after (7). Those that were looked into had a write that never ended. That was the cases' own fault: they wait for three verdicts, and only a client's roll call asks a holder that the sender has dismissed. All 7 end when fewer are awaited.

These came from reading, and were not run:

- A server that is only doubted to be deaf (98cf450b) is avoided even at the price of two copies in one rack.
- A chain is ordered by capacity before racks (812eb08a). A capacity that is being forgotten grows without bound, so data may enter a rack twice for no gain.
- A writer on an overloaded host leaves the writes that it is sending out of its disk window (9d6d13b6). Up to 64 more may then reach slow disks at once.

## Edits to tests and judges

No workload or seed was changed, and no limit in a test was loosened.

| Edit | Verdict |
|---|---|
| The disk window's test takes its last figures 600 ms later (391178d4) | It had to, since the start was changed on purpose. The figures are the same, and a new test has the start |
| The route's test shares a helper (e5c09914); the copies' tests name disks (0604297b); the segments' tests have moved (93077c4d) | As strict. Inputs and limits are the same, and the fuzzer also runs with no salt |
| The test of the MTU's blame reads stderr (04655140) | Stricter, since the blame is printed there |
| The disasters' judge dates a put by the earliest log with its record (7cd61292) | It excuses more, but only a put that an earlier log did commit, which is the stated limit |
| The rule for withheld packs (21e2c8d2) | Stricter in every scenario, since all have two writers. With one writer it would allow what the old rule did not |
| The outside check's rules for mounts, chains and revoked servers (3506bd6c) | They only add. The one new excuse is for clients of a mount, which were not judged before |
| The soak upgrades its servers (e785cc82) | It judges more. But in the slow suite it now leaves out three of 40 faults for twelve restarts, and a leak has 15 minutes to show in place of 20. Without `--upgrade-to` its faults are as before |
| The test of a repeated withdrawal was replaced (01ff49ef) | It demanded the rule that leaked. Its author also wrote this review, so it needs another reader. The case on real processes is unchanged |
