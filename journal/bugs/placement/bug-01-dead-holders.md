# A put was acknowledged with one living copy

## How it showed

`scripts/repro/placement/retry-counts-claims-of-dead-servers` and `put-acknowledged-with-long-dead-holders`: a put exited 0 and named two servers
that had been destroyed 3 to 16 s before.

## Cause

The log counts a claim however old it is. A write that heard `Placed` trusted that, and did without holders that stayed silent.
A retry did ask its holders, but kept their answers for as long as it ran. [retries.md](../../decisions/retries.md) had argued that a first attempt's
claims are fresh. They are not when the write has had to wait for a third server.

## Fix

Every write ends with the same roll call (`client/src/core/roll_call.rs`), so the difference between a first attempt and a retry is gone.

- It begins when the placement is known, and counts nothing from before. So all three holders had their copies at one moment of the call, whatever any clock says.
- A holder counts by its verdict, or by `Verified`. Once it has verified its copy for this write, `Noted` is enough, so a write also ends on slow disks.
- A holder that confirmed over 500 ms ago, or two of its round trips, is asked again.
- A writer that has stood still for a second does not count the verdicts that waited in its socket, and asks afresh.
- A holder that is silent, has no copy, cannot note the commit or needs over 2 s is replaced. With no third server the write fails.
- Each holder is asked at its own pace, and not while its window of questions is full. The first version asked at the pace of the usual server, and gave up holders behind slow links.

What remains is a holder that dies after its last word, while that is on its way, or while the writer is paused with the answers to its last questions in hand. It is then one of the two failures that the chunk survives.

## Cost

A write that is in flight when a holder fails is sent once more, and ends in a second generation. A write with only two living servers now fails.
No packet or file changed. With no fault, a write sends and waits for exactly what it did. In the simulator, before and after, with seed 1:

| Workload | Goodput, MB/s | p99, ms | Longest wait, ms | Frames lost | Backlog gone after |
|---|---|---|---|---|---|
| `catch-up.toml` | 96.0, 96.0 | 2,987, 2,980 | 3,245, 3,238 | 16,060, 16,059 | 0.46 s, 0.56 s |
| `six-hundred.toml` | 80.0, 80.0 | 10.8, 11.5 | 145, 246 | 0, 0 | |
| `failure-at-peak.toml` | 300.0, 300.0 | 10.5, 10.7 | 27.5, 246 | 0, 0 | |

The second figures include later changes, among them the writer's question to its voter. With the roll call alone, no p99 rose, and the backlog was gone after 0.44 s.
A longest wait of 246 ms is probably a write that replaced a holder. With three of eight servers behind links of 2 Mb/s (`sim/tests/slow_voters.rs`), 48 seeds lost 896 frames of 2,400 on average, against 756;
that includes other changes to the transport. Real processes were not measured.

## Test

`a_write_is_never_acknowledged_with_a_holder_that_is_silent_or_lacks_its_copy_or_its_note`, `holders_that_confirmed_long_before_the_last_are_asked_again`,
`a_writer_that_wakes_does_not_count_the_verdicts_that_waited_for_it` and
`a_retry_counts_only_the_holders_that_have_verified_their_copies`. The flaws `first-attempt-trusts-silent-holders` and `confirmations-never-age` take the fix out.

The checker had no rule for first attempts, and counted no killed server as down. *holders-live* now demands that no holder was down for the whole call, or for its last 2 s.
`a_write_that_is_acknowledged_with_a_long_dead_holder_is_caught` shows it in the simulator. `scripts/promise_judge.py` has the same rule.

Reviewed independently: *holders-live* and the rule in `promise_judge.py` ask for all that the old ones did, and more. Of the two tests in put.rs that were replaced, one asserted the bug, and every other case of both is kept.
`is_caught_in` rightly tries several seeds: the seed that catches the flaw must itself be clean without it, as must seed 1.

Three end-to-end tests assumed that a first attempt ends in generation 1. It need not, since a holder that stalls for about 150 ms is replaced, which costs only time. They now compare with the acknowledgement's own generation. Reviewed independently: they are as strict, since `locate` must still match the acknowledgement, and healing must raise its generation.

With only three servers, one of which needs 2 s for each fsync, a lone write takes 14 s in the simulator, against 6 s. At 3 s it never ends, and did not before.
