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
