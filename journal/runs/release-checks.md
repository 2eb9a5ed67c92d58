# The checks before release 0.2.0

All ran on a virtual machine with 32 Zen 5 cores, each on cores of its own. [The outside check](outside-check-runs.md) and [CI](groundwork.md#ci) have their own pages.

## An hour's soak

`scripts/soak` at 33c2cdb5, on seven cores and tmpfs. Twelve servers take 95 MB/s, a fault comes every half minute, and runs are retired.
All 648,000 frames were acknowledged in time, with no violation, through 45 elections. 341 GB were retired.

| From, s | Servers' memory; the largest, MiB | Descriptors | Space, GB | Waits, ms |
|---|---|---|---|---|
| 0 | 740; 85 | 766 | 5.2 | p50 3, p99 22, longest 244 |
| 360 | 879; 113 | 769 | 5.8 | p50 4, p99 20, longest 279 |
| 720 | 1002; 138 | 772 | 6.0 | p50 3, p99 19, longest 236 |
| 1080 | 1011; 140 | 773 | 6.2 | p50 3, p99 20, longest 294 |
| 1440 | 1014; 139 | 772 | 6.3 | p50 3, p99 20, longest 220 |
| 1800 | 1017; 143 | 772 | 6.3 | p50 3, p99 19, longest 243 |
| 2160 | 1008; 138 | 772 | 6.3 | p50 3, p99 18, longest 227 |
| 2520 | 1017; 139 | 772 | 6.3 | p50 3, p99 26, longest 143 |
| 2880 | 1030; 140 | 774 | 6.3 | p50 4, p99 23, longest 234 |
| 3240 | 1026; 139 | 772 | 6.3 | p50 4, p99 25, longest 148 |

Memory rises for twelve minutes, and then by 2% in the other 48.

An earlier hour, at 18e66cc1, shared its cores with builds and CI, at a load of up to 200. It had no violation, but **7,010 frames were late** while that lasted, and memory ended at 1,204 MiB.

## The archive's soak

`scripts/archive-soak --seed 4409` wrote ten times the cluster's space through 53 faults, while `tier` was killed 172 times. None of the 16,800 frames was lost or wrong.
16,680 were read back from the archive and 120 from the cluster. The longest wait was 238 ms.

## Simulator seeds

`chunkcast sim --from N --seeds 10000`. No seed lost a chunk or gave wrong bytes.

| From | Kind | Commit | Passed |
|---|---|---|---|
| 25,000,000, cut short | heavy | near 5cf0f6d6 | All but three of about 2,000 |
| 27,000,000 | heavy | 33c2cdb5 | 10,000 |
| 8,200,000 | plain | 33c2cdb5 | 9,999 |
| 8,300,000 | plain | 20f6bfbd, after the last fix | 10,000 |
| 28,000,000 | heavy | The same | 9,998 |

In seed 28000295, [a read said `unavailable` with a holder in reach](../bugs/transport/bug-restarted-holder-is-not-asked-again.md). In each other failure, a writer had no write settled for over 4 s.

| Seed | Wait, s | Cause |
|---|---|---|
| 25000638 | 5.8 | [Dozens of writers on starved hosts](../bugs/transport/bug-slow-writers-on-heavy-seeds.md) |
| 25001600 | 14.7 | The same, after 6 s of burst loss. It fails on f7c1d65 too |
| 25000672 | 25.2 | Three of seven servers are full and two are deaf, so [no write is possible](../bugs/laboratory/bug-checker-demands-impossible-writes.md) |
| 8201834 | 5.3 | The same kind. Three of eight disks are full by a fault, and three more say that they are full. Writes go on 80 ms after a third has room |
| 28009343 | 15.4 | 32 writers offer far more than lossy ports of 100 Mb/s carry, after a partition. Not traced. It fails on f7c1d65 too |

## The scripts of the known bugs

`scripts/repro/all` at 60eb9b49 passed 124 of 127, counting an open bug that is expected to show. CI runs only 47.

| Script | Cause | Afterwards |
|---|---|---|
| `multicast-throttled` | **A regression:** [storm control made frames late](../bugs/transport/bug-throttled-multicast.md#it-came-back-with-the-clocked-window) | Fixed; `ok:` three times |
| `recover-fails-with-many-server-names` | It started five voters, and a cluster of its size now has seven | Ported; `ok:` |
| `large-sectors-fail-the-disk` | The machine had no `mkfs.xfs` | `ok:` with it |

After the last fix, at 20f6bfbd, all 127 passed.

The 22 scripts that came with the faults of f7c1d65 all said `ok:` to the binary of 20f6bfbd, unchanged. Two of them look for the S3 guide at its old path, and were given a link to the new one.

## 64 writers behind one uplink

Stress case 08 with `--set writers.count=64`, simulated at 33c2cdb5 on three seeds: 6.8 to 6.9 MB/s of an optimum of 7.4, or 92%. No wait was over 1.2 s, and there was no violation.

## The packages

`scripts/release` built the Debian package, the tarball and the wheel. `scripts/check-release` ran the main job from each outside the checkout, and with `--git` from `cargo install` and `pip install`.
