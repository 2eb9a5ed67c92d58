# A voter that missed half a minute of log had to copy the whole table

## How it showed

Two voters were cut off while 80 MB of log was written. After their return one more failure stopped writes for as long as their snapshots took (`scripts/repro/consensus/returned-voter-stalls-the-majority`).

After a first fix, it still needed a snapshot if the other voters were restarted one by one while it was away.

## Cause

The log kept 64 MiB, and nothing more for a peer that had been silent for 10 s, although its seat was kept for ten minutes.
After the first fix, a follower dropped that log at its first heartbeat after a spell out of touch, because the leader's last request had expired meanwhile.

## Fix

The log is kept for every seat, up to the existing bound of 1 GiB. While a seat is far behind, the leader asks the followers to keep as much, and a change of leader loses nothing.
A request expires only while heartbeats come without it, and it goes wherever they go.
A voter whose disk has no room to spare keeps only what it did before.

## Cost

While a voter is away, each of the others holds up to 1 GiB more in memory and on its disk. That is about eight minutes at 10,000 chunks a second; a longer absence still costs a snapshot.
One more small message with each heartbeat meanwhile.

## Test

`a_voter_that_returns_while_it_has_its_seat_catches_up_from_the_log_whoever_leads` and `the_log_is_kept_for_an_absent_voter_by_those_that_lose_touch_meanwhile`.

Reviewed independently: the simulator's `short_log` keeps nothing for absent seats, so it forces snapshots as it did before.
