# A restored log acknowledged a retirement that no server archived

## How it showed

The voters' folders were put back from before one retirement, and `status` said `log-went-back`. `retire` of another run succeeded. After the voters were emptied and recovered,
that run's chunks were `not-found` and not `retired`, so their IDs could take other bytes (`scripts/repro/consensus/restored-voters-lose-a-retirement`).

## Cause

A log in doubt released no copy by itself, but still took retirements. It gave the new one the number of the one that it had lost. A server archives each number once, so
none archived the new one, although those that had just restarted carried it out.

## Fix

A log in doubt refuses `retire` as `unavailable`, as a shut successor does. The leader checks again before it proposes one, since the voter that accepted it may have been paused since before the restore.
The ledger itself does not check, or an upgrade would replay an older log without a retirement that it had acknowledged.

## Cost

After a power cut, `retire` waits for the roll call as writes do.

## Test

`a_restored_log_takes_no_retirement` and `a_restored_log_takes_no_retirement_that_a_voter_accepted_before` in the voter's `tests/history.rs`, each seen to fail without its check.
