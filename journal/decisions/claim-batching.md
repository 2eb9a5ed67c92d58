# Batching claims without a timer

**Problem.** 10,000 decisions a second are 30,000 claims, too many for an entry and an fsync each. A batching timer
would add its whole delay to every write on an idle cluster.

**Choice.** A follower forwards what one turn of its loop gathered. The leader proposes at once, unless a window of
entries is uncommitted; then claims gather until one commits, or until they fill 256 KiB.

Five real voters in virtual time, where every hop and every fsync takes 1 ms, at 10,000 decisions a second:

| Window | Mean wait of a claim | Decisions an entry | Wait when idle |
|---|---|---|---|
| 1 | 7.79 ms | 30 | 8 ms |
| 2 | 7.12 ms | 15 | 8 ms |
| **4** | 6.79 ms | 10 | 8 ms |
| 1,000 | 6.79 ms | 10 | 8 ms |

Four is the least of these that costs no wait, and unlike an open window it makes entries grow when a disk or a link
slows. The window is one constant, `MAX_SMALL_ENTRIES_IN_FLIGHT`, so there is no losing code to keep. The 1 ms step of
this test hides how small the entries of an open window would be on a real network.

A large chunk's first two claims now [wait for the third](writing-while-arriving.md#one-log-entry-for-three-claims), which delays no decision.
Batches have since been cut to 48 KiB, and [servers judge overload too](log-overload.md).

**Overload** is judged in bytes waiting, not in time, and reaches servers in the `Pulse`. It sets at 2 MiB and clears
at 1 MiB. Commands are dropped only at 16 MiB, which is safe because servers repeat them.
