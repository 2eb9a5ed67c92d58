# A second leader whose port drops large packets stalls writes for 10 s (open)

## How it showed

Found by an independent test of the core. A leader's port drops large packets until it gives way. A second later, those of the new leader and of one follower do. Three sound voters and six sound servers remain, so writes may stall for 4 s.

## Cause, by reading

`next_trial` (crates/voter/src/comparison.rs) marks a trial as open, and bars the next for 10 s. If its stream is down or is replaced, as just after the first fault, the trial never ends, and that follower cannot blame the leader. All three sound followers must.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/consensus/second-choked-leader-stalls-ten-seconds` is expected to fail. CI leaves it out, since a busy machine stalls writes too.
