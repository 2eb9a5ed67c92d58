# Open: on slow disks, small writes wait behind very large chunks

## How it showed

Five real servers shared five busy cores, so each had three write lanes. Every disk was tmpfs with `slow_disk` at 0.03.
Three writers each put three chunks of 64 MiB, and a fourth put 4 kB every 20 ms. No write failed, but small ones waited up to 4 s.

| Rule for writing ahead, in a debug build | Mean wait of a small write in each run, ms |
|---|---|
| A chunk's size does not lengthen the queue that it puts up with, as before 5829f23e | 380, 426, 429, 445, 590, 611 |
| It does, as now | 386, 523, 593, 670, 714, 863 |
| As now, with no part longer than the queue for the server's rate | 579, 787, 878 |
| As before, but only for a chunk whose next part has grown that long | 221, 609, 908 |

With release builds and one small `put` at a time, the 90th percentile was 0.1 and 0.2 s at bdf74079, and 1.3 and 1.4 s after b02beabc. Beside one large writer it was 0.1 s in both.

## Likely cause

This is from reading the code. A large chunk's `Keep` has always held a lane for its whole write. Each such chunk now has up to two jobs for parts as well.
Only one of the three can write, and the others hold their lanes while they wait for its lock.

## Still open

Neither of the two other rules gained clearly, so neither was kept. 5829f23e stays, for [what it gains on fast disks](../../decisions/cost-of-a-byte.md).

b8b348cc gave small chunks lanes of their own. That ends the wait in the store, by its test, but **did not shorten the longest waits** of a cluster like the one above:

| Longest wait of a small `put` in each run, s | 93d5ffc6 | b70358c6 |
|---|---|---|
| Three writers put a file of 64 MiB each | 1.9, 4.1, 2.4 | 1.8, 3.1, 2.8 |
| Three files each | 3.7, 3.6 | 9.7, 5.8 |

The second row is worse, for a reason that was not found, so those lanes and their test were removed. Meanwhile a `put` with a short timeout ends as `busy`.
By the code, a server refuses chunks of every size once any has waited 750 ms for its disk (`refusal_for`). Not tried: a refusal that names the largest size that is still taken.
`a_large_chunk_that_is_slow_on_the_disk_shuts_out_no_small_one` in crates/transfer shows that refusal, and is expected to fail.
