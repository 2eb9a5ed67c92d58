# A second leader whose port drops large packets stalled writes for 10 s

## How it showed

Found by an independent test of the core. A leader's port drops large packets until it gives way. A second later, those of the new leader and of one follower do. Three sound voters and six sound servers remain, so writes may stall for 4 s.

## Cause, by reading

`next_trial` (crates/voter/src/comparison.rs) marks a trial as open, and bars the next for 10 s. If its stream is down or is replaced, as just after the first fault, the trial never ends, and that follower cannot blame the leader. All three sound followers must.

## Fix

[The race](../../decisions/racing-the-leader.md) replaced those trials. Padding that was lost with its stream ends when a later lap is back.

## Test

`scripts/repro/consensus/second-choked-leader-stalls-ten-seconds` stalled for 11.0 to 12.6 s in three runs of 3e015efd, and now does for 0.9 to 2.8 s. With its one long-lived client, one run of six still stalled for 5.4 s. Since nodes [leave a follower that gets no entries](../../decisions/followers-left-behind.md), 18 runs stalled for 0.4 to 3.2 s. CI leaves it out, since a busy machine stalls writes too.
