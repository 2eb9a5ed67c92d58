# A leader whose port dropped large packets kept the lead

The mechanisms below have since been replaced by [one rule](../../decisions/racing-the-leader.md). The tests stay.

## How it showed

Heartbeats passed and entries did not, so all writes failed for as long as the fault lasted (`scripts/repro/consensus/leader-loses-large-packets`).

After a first fix, a port that lost only 35 to 50% of them did the same to a load of 2,000 small chunks a second: TCP went on in fits, and writes fell behind until all failed.

## Cause

The leader resigned only when its heartbeats went unanswered. The first fix added streams that got stuck twice, and these seldom did.

## Fix

A leader gives way when it is held up in a way in which the others are not (`voter/src/progress.rs`; see also [bug 55](bug-55-leader-with-stalled-checkpoints.md)).
A stream for entries or commands *crawls* if its echoes are half a second late while those on the stream for heartbeats are not. A follower whose stream with the leader crawls, in either direction,
times padding to the other followers (`voter/src/comparison.rs`). If one of those paths is 32 times as fast ten times in a row, and the leader's then crawls again, the follower says so.
If a majority does, the leader resigns and stays out of the election. This replaces the rule on stuck streams, which also caused an election when every port lost 35%.

Watching the commit index would not do: with forwarded commands stuck, the leader has nothing to commit.

## Cost

With 35 to 60% lost, the slowest write took 4 to 6 s on real processes, and none failed. A port that loses 20% may keep the lead, with writes taking up to 4 s.
Three more messages between voters, sent only while a stream crawls. A follower's padding is then up to 1 MB/s on fast links, and 12 kB/s on slow ones.

## Test

`a_leader_whose_port_drops_large_messages_gives_way` and `a_leader_gives_way_if_its_port_crawls_and_the_others_do_not`.
