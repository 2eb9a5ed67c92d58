# A resumed leader gave new entries the names of forgotten commits

## How it showed

In the voter's rig. The leader is [resumed from a snapshot](bug-resumed-voter.md), and takes a command in the 400 ms before it resigns. It is then told that it went back, and recovers as an old disk does.
Yet its ledger ended with that command in the place of a commit, and so did that of a follower which had been cut off since the snapshot.

## Cause

Raft takes two entries with one term and index for the same, since a leader never makes two. A resumed one does, so no later leader replaced the false entry.

## Fix

- A leader sends no entry on a new stream until a majority has answered a heartbeat that left after the stream was opened. A resumed leader finds its streams broken, and a voter that knows tells it before it answers.
- A voter that is told by another that it went back drops its uncommitted entries. Its disk counts as old anyway.
- It may lose power before it is told. So a voter that doubts its disk, and last voted for itself, drops them when another reports a commit of a later term. A majority without it then has all that counts.

## Still open

If it loses power before it is told, and the others commit nothing in a later term before it has recovered, it keeps the false entries. In practice all five must lose power within a second of the resumption.
Its ledger then differs, and if it is elected, so can the answers. The logs would have to be compared by a chained digest, which was not tried. The hypervisor's counter prevents all of this.

## Cost

Entries wait for a heartbeat or two on a stream that is new. A voter that led or recovered in its last term, and is back from a long power cut, may need a snapshot where the log would have done. Neither was measured. No format changed.

## Test

In the voter's `tests/resumed.rs`, `what_a_resumed_leader_logs_before_it_is_told_reaches_no_ledger` and `what_a_resumed_leader_logs_before_it_loses_power_reaches_no_ledger`.
`what_a_resumed_leader_logs_before_all_lose_power_reaches_no_ledger` is expected to fail.
