# A leader whose port dropped large packets kept the lead

## How it showed

Heartbeats passed and entries did not, so all writes failed for as long as the fault lasted (`scripts/repro/leader-loses-large-packets`).

## Cause

The leader resigned only when its heartbeats went unanswered.

## Fix

A leader gives way when it is held up in a way in which the others are not (`voter/src/progress.rs`; see also [bug 55](bug-55-leader-with-stalled-checkpoints.md)). Here the sign is that
the stream for entries and commands gets stuck twice, in either direction, while the stream for heartbeats goes on. If that is so with a majority, the leader resigns and stays out of the election.
Slow links and slow disks still bring echoes, so they do not count. Watching the commit index would not do: with forwarded commands stuck, the leader has nothing to commit.

## Cost

It takes 4 to 8 s to notice. One more message between voters, sent only while a follower is held up. A port that drops only some large packets is not noticed.

## Test

`a_leader_whose_port_drops_large_messages_gives_way`.

Reviewed independently: with 30, 60 and 85% of the leader's large packets lost, or all in one direction, every one-byte write beside a load succeeded, and 20% lost on every port caused no election.
