# An outside check after the first fixes of 0.4.0

An independent check ran a mixed load on a debug build of 04ea48aa, and checked every call against the promises. The checker was the one written for 0.3.0, unchanged.
Eight servers ran in network namespaces on four cores, beside gateways, mounts and `tier`. Each run ended with a read of everything, a power cut and a search of the disks.

**No acknowledged data was lost, and no new wrong answer was seen. One new bug stops the archiving of 0.3.0's clients.**

| Faults | Network | Seed | Seconds | Calls | Acknowledged writes |
|---|---|---|---|---|---|
| `ordinary` | multicast | 940101 | 70 | 40,262 | 9,257 |
| `recover` | unicast | 940102 | 70 | 33,243 | 6,685 |
| `disks`, with an upgrade from 0.3.0 and that release's clients | multicast | 940103 | 90 | 53,864 | 12,183 |
| `disks` | unicast | 940104 | 70 | 41,296 | 10,088 |
| `change` | multicast | 940105 | 70 | 42,353 | 10,183 |
| `all` | multicast | 940106 | 80 | 45,951 | 10,630 |
| `disasters` | multicast | 940107 | 70 | 42,667 | 8,085 |
| Total | | | | 299,636 | 67,111 |

The pauses between calls were twice the usual (`--pace 4`). The runs are short, and each drew only some faults of its mix. They say nothing of speed, overload or the detector's receiver.

## The rules that broke

| Rule | How often | Verdict |
|---|---|---|
| B14, nothing sticks | Once, in the upgrade | **A new bug,** below |
| D80, a staging that loses to a plain write stores nothing | 76 of 151 races | A known wrong answer |
| D89 and D134, a folder has nothing else | 50 listings | An ordered change. Each of the 102 extra names was a mount's `RUN.h5` or `RUN.nxs`, beside a run whose retirement had been acknowledged |
| B6 and D1, a conflict has a winner | 7 uploads | A change in the changelog. Each brought metadata for bytes that a sealed run held with none, and got 412. In 0.3.0 it got 200 and the metadata was dropped |
| D137, the mount has a deadline | 2 calls | An ordered change. Unknown names waited 20 and 23 s while a recovery lacked disks, and then rightly got `ENOENT` |

## After a drain, a client of 0.3.0 cannot archive to a new place

Once the upgrade is finished, any drain, even one that is undone, puts `Fact::Relieved` in the catalogue for good. Voters send it to old clients as it is, and those have no such variant.
Their `archive` reads the catalogue if the folder is new, or if the way to the run ends in a folder with no folder in it. It then waits out its timeout and says `busy`, although the guide to upgrading lets clients wait.

`old-client-cannot-archive-after-a-drain` shows it in two runs of two, and passes with no drain or with the new client. The cause is from reading.
By the code, the old `tier` fails likewise, and the three new facts that follow a recovery do the same. Neither was tried. Upgrade `tier` and the admins' tools before `upgrade finish`.

## The changed tests of c4af8e23 and 8aedc663

The figures are from `bench --fabric sim --costs fixed` with the tests' workloads. Only the first test was in 0.3.0.

| Test | Verdict |
|---|---|
| `the_backlog_of_an_outage_keeps_away_from_the_voters_machine` | **Weaker, and its old form fails:** seed 10 takes 5.85 s of the 5.5 allowed, against 5.39 in 0.3.0. It is stricter only in that six backlogs must clear. The mean of its six is 5.36 s, against 5.02, so little margin is left. Over seeds 10 to 21 it is 5.12 against 5.04, and three seeds of each release exceed 5.5. So no slowdown is shown. That it still catches its bug was not checked |
| `assert_limits_hold` | Weaker for each case, from 85% to 78% of what fits. The mean of 92% is new. What fits was also lowered: by half for six-wide multicast, and by an overhead for each small chunk |
| `a_crowd_of_writers_keeps_out_of_ports_that_leave_no_time` | Weaker for one seed, but with six seeds. They give 16.9 to 23.3 MB/s, and the bound of 17.7 is now on the mean, which is 21.6. The old form passes |
| `waits_are_normal_again_soon_after_an_overload` | **Weaker, and its old form fails:** the longest wait is 1.04 s, where 1 s was allowed. Only the median is bounded now, so nearly half of the writes could take their whole timeout. A bound of 1.5 s on the longest would pass |
| `a_standing_queue_…_loses_nothing` | Weaker: the timeout is 10 s, where it was 8. The old form passes on this build |
| `rebuilding_beside_a_busy_log_makes_no_frame_late` | Stricter: a buffer of 1 s for 2, three cases for two, and each kind of fault in turn |
| The tests of passing small chunks and of a crowd of readers | New. The second is expected to fail, and is a known issue |
