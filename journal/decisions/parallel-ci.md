# CI's stages run side by side

## The problem

CI took 29 minutes on 32 cores. Its stages ran in turn, as did the test binaries, and most tests of real clusters only wait.

## The choice

One small runner, `scripts/ci`, starts each stage when the builds that it needs are done. What only computes runs under `nice`.

The first run, from a fresh clone on 32 cores that other builds shared (a load of 45 to 138), took 583 s and 141 minutes of CPU. Every test passed.

| Stage | From | Took |
|---|---|---|
| `build`, `venv`, `release` | 0 s | 143, 128, 308 s |
| `rust-real`, `rust-simulated`, `wheel` | 143 s | 258, 365, 69 s |
| `python`, `clippy` | 212 s | 88, 154 s |
| `repro` | 308 s | 137 s |
| `product` | 365 s | 115 s |
| `outside-check` | 508 s | 68 s |

The longest path is `build`, `rust-simulated`, `outside-check`. So the simulator's tests now get three quarters of the cores, not half, and start first.
The second run, on 30 cores at a load of 21 to 294 (much of it the simulator's own threads), took 486 s and 109 minutes of CPU, with 120 more tests. Two failed, as told below.
No change was timed by itself.

## The options

| Option | Verdict |
|---|---|
| Cores of its own for each lane | Not tried. A lane that waits would leave its cores idle, and two cores cannot be shared out. |
| No release build; the scripts use the tests' binary | It would save about 23 minutes of CPU. But nothing would then run the binary that users get, and on 32 cores that build is off the longest path. |
| A second target folder for Clippy | It would compile libzmq and aws-lc again. Clippy follows the tests' build instead, while nextest runs from a list of binaries and so needs no lock. |
| One test binary for each crate | Not done. nextest runs tests of different binaries at once, so only linking would be saved. |
| Advisories in every run | Their database is not to be had everywhere, and a new one would fail a change that has nothing to do with it. They are checked wherever the database has been fetched. |

## What running at once would have broken

- Several tests open one saved cluster, whose addresses are fixed. A nextest group of one was not enough: in the second run, one of them met a test of another checkout. They now take a lease that holds for the whole machine.
- The relay answered a hello before it forwarded the datagrams that came ahead of it in the same batch. Its test of a cut relies on their order, and failed in the second run, when a busy machine made the batch. The relay now keeps the order.
- Each script drew its loopback addresses from 49,000 networks. With twelve at once, two would meet in about one run of 200, by calculation. A script now reserves its network.

## One rule of the outside check does not fail CI

At a372d63d, `one-old-voter` broke B10 in 1 of 115 cases. A write had ended with `no-majority`, the other side of the cut had committed it, and a reader beside one of its
holders was refused. That is [a known issue with no possible fix](../bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md), and any scenario with a cut meets it now and then.
CI reports that rule and goes on. B10 for acknowledged chunks still fails it.

## Later: one queue, and lanes of cores

CI failed now and then, so a lock was added: five stages with clusters took turns, after all compilers. It then took 20 to 29 minutes, and still failed.

### Where the time goes

All of it was measured on one lane of four cores, on a machine that other builds kept at a load of 30 to 180. The whole was not run.

| Part | Jobs | Seconds, added up | Core-seconds |
|---|---|---|---|
| The tests' build | | | 2,440 |
| Clippy | | | 540 |
| Python's packages | | | 75 |
| Real Rust tests | 1,035 | 3,580 | 1,490 |
| Python tests | 49 | 1,710 | 1,170 |
| Cases in `scripts/repro` | 315 | 6,100 | 3,460 |
| The outside check's two scenarios | 2 | 100 | 200 |
| Simulations, of which about 130 long ones were not timed | | | over 2,900 |

We had guessed that real tests use a fifth of a core. They use over half of one, most of it in bursts as servers start.
With their headroom they book about 10,500 core-seconds, which is 330 s of 32 cores. They cannot start before the build ends, at about 170 s by its critical path.
So the estimate was 9 to 10 minutes. A fresh clone took 687 s on 32 cores, for 3,530 jobs. Earlier, 11 cores took 1,288 s.

### The options for the queue

| Option | Verdict |
|---|---|
| A whole core or two for each cluster | 11,400 seconds of jobs at two cores each are 12 minutes before any build. |
| Shares of the whole machine, with no pinning | Not tried. One burst could take every core, and servers would start as many threads as the machine has cores. |
| Lanes of two cores | Not tried. A server would never start a second receiving lane. |
| Lanes of four cores, and shares of 1.5 times the recorded use | Chosen. With no records yet, and so up to twice too much work in the lane, the worst late wake-up in 1,400 real jobs was 0.23 s. |
| Compilers behind the clusters by `nice` alone | It had never worked. Linux shares time among sessions first, and the tests ran in the compilers' session. Each real job now has its own. |
| The release binary in the quick suite | Dropped: it cost 23 core-minutes, and 5 minutes before any script began. All 314 cases that ran passed on the debug binary. `--all` still runs the release binary. |
| Everything in memory | A store writes to tmpfs in another way. So the tests of `disk`, `store` and `sys`, and five files of end-to-end tests, stay on a disk. |
| nextest | Dropped. It cannot share a queue with other tests, and a test binary lists and runs its own tests. |
| The scripts of mended bugs that have a unit test | All 120 now run in the quick suite. Most are of losses or wrong answers, and none had run in any stage. |
| Two sweeps of 48 seeds for fairness | Moved to `--all`. One was stopped after 510 core-seconds. Other tests run their first seeds. |

### The build

`opt-level = 3` under `package."*"` also applied to macros and build scripts. `syn` took 59 s and the derive macros 44 to 56 s after it, so our first crate began at 121 s.
Only the crates that handle every byte are now at level 3. One simulated seed takes 0.54 s, against 0.60 s before and 0.29 s with the release binary.
We had hoped that this would also cut the build's 40 core-minutes. It did not: our own crates take 57% of them.
Naming `aws-lc-sys` at level 3 optimised its build script too, which took 44 s at the head of the critical path. Its hot code is assembly, so it is at level 1.

Clippy has its own profile at level 0, and so its own folder and lock. It starts at once, where it used to follow three builds.

### The failures that were met

| Test | Cause |
|---|---|
| `a_follower_of_new_chunks_misses_none_if_its_first_call_is_cancelled_or_fails` | By inference: a call was answered after `dev fault pause` had returned. A stop signal takes effect only once the main thread gets a core. Every way to pause a server now waits for that, but the outside check's own. |
| Two tests with Diamond's simulator | graphql-core 3.3 had come out. CI now pins every Python package. |
| `test_a_spool_that_is_behind_does_not_keep_messages_from_the_cluster` | It hung with its folder on tmpfs. |
| `old-retirement-takes-a-later-evicted-run` | It needs an earlier release, and had never run in a stage. |
| `archive-cursor-skips-returned-chunks`, once before | Not found. It passed 24 times of 24 on full cores. It gives `follow` a fixed 4 s, and says `setup:` if that has not caught up. |
| `restart-beside-a-hung-disk` | The server gave up waiting for an ended process's lock, once one reading of `/proc/locks` did not show it. By inference, the listing skipped it while other locks came and went. The server now finds the holder once, and then watches that process. |
| `interrupted-recover-forfeits-the-table` | [The table lacked the chunk](../runs/breaking-the-election.md#the-end-of-the-log). |
| `starved-host-says-no-majority` | [A collapse that readers made worse](../bugs/consensus/bug-77-starved-host-says-no-majority.md). A few more bytes in a message had changed the seed's course. |
| Eight in the first whole run, and `no_id_that_has_a_copy_becomes_unreadable` | Stand-ins and expectations that the new recovery had outdated, and one seed's rate. See [the tests that changed](../runs/tests-changed-since-3e015efd.md). |
| `punched-copies-are-reported-as-rot` | [An open bug](../bugs/storage/bug-punched-copies-are-reported-as-rot.md#fix): a walk overtook the retirements after a restart. |

## Later: quiet cores for timed tests

A run that had passed failed from a fresh clone, in `server-with-two-cards`. That case shared its lane with three jobs, of which one uses all four cores in bursts. Simulations ran on those cores too.

### The options

The figures are by arithmetic from one run's jobs: 11,600 s of real jobs that use 7,000 core-seconds, beside 12,000 that only compute.

| Option | Verdict |
|---|---|
| A lane for each real job | 24 minutes for those alone, and the simulations would still share their cores. |
| Pin the simulations to other lanes | They take a seed for every four cores that they see, so fewer seeds would run. |
| Book 2.5 times the recorded use, and at least 0.8 of a core | Chosen. The bookings come to 540 s of the machine, from 330. That is still less than the simulations need, which take what is left. A job that uses 1.3 cores now has its lane alone. |
| Run the timed jobs last, each in a lane of its own | Chosen, for 27 cases, the outside check, `call_timeouts` and the end-to-end benchmarks. Nothing is left to build or compute by then. `multicast-lost-under-load` uses three cores, and gets two lanes. |

The first whole run took 882 s in a warm clone that rebuilt every crate, of which 182 s were the timed jobs. No test on real processes failed by chance in it.

### Looking for the next failure

All real jobs under 60 core-seconds ran on six cores, booked at 0.7 times their use, so that the cores were full throughout. The cases and the command's and the network's tests under 22 core-seconds then ran once more.
That is 2,251 jobs, of which three failed. The outside check's two scenarios passed seven times in all.
A third pass, after the day's other changes, had 713 jobs. The 53 fuzz tests draw new inputs in every run, and each passed 15 times its usual second.

| Test | Cause | What was done |
|---|---|---|
| `server-with-two-cards`, in CI | [A writer shunned sound servers](../bugs/transport/bug-sound-servers-are-shunned.md) | Mended. The server's least part of 39 runs on busy cores is now 74 MB, where 20 are demanded |
| `multicast-throttled`, once in four whole runs | [Slow answers hid the throttle](../bugs/transport/bug-throttled-multicast.md#with-chains) for up to 2 s | Mended. The longest write of 20 loads took 0.31 s, where 2 s are allowed |
| `servers-with-small-mtu`, twice of two on full cores | A write may meet the three deaf servers in turn. Each costs it 200 times the delay of an answer, since a very slow link looks the same | It has quiet cores. With four cases on six cores, the longest write of eight runs took 0.92 s |
| `healthy-with-a-lost-part-of-an-archived-run`, once | Its staging hoped that a part would lie on five given servers of eight. On full cores a writer leans towards the three that do not vote | It and its two siblings now put a part there, while the other three servers are off |
| `the_demo_tells_its_story`, once on full cores | Its twelve servers got 0.4 of a core, so reads were refused as `busy`. Linux shares time among sessions, and a Rust test has one where a case has one for each server | The benchmarks judge a fixed load, and now have quiet cores |
| `a_large_write_ends_although_every_port_loses_most_data` | It failed on [one seed in eight](../bugs/transport/bug-throttled-multicast.md#chance-decided-whether-a-write-ended-at-80-loss), and any change of the transport draws them anew | Mended |

Twenty copies of one case on six cores showed nothing of use, since every process then stalled for half a second.
