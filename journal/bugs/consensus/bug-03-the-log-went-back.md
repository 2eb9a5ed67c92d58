# Nothing noticed that the log had gone back

## How it showed

With the voters' folders put back from a backup, `status` said `healthy`, acknowledged chunks were `not-found`, and their IDs took other bytes (`restored-voters-deny-chunks`).
If a chunk had moved since the backup, the log called its only copies surplus, and they were deleted (`restored-voters-free-last-copies`).

## Cause

Servers kept no position of the log, and obeyed `Surplus` without looking at their own note.

## Fix

- A copy is freed on `Surplus` only if that names a later generation than the copy's note.
- Servers are the witnesses; [placement.md](../../../docs/internals/placement.md#a-log-that-went-back) has the rule. A term and an index cannot name an entry, since a restored log gives out the same ones
  again, so each leader begins an epoch with a random name. The position goes into the same journal batch as the note, so every holder of an acknowledged chunk has it.
- Servers may be slow, so the log must know when to wait for them. It can have lost commits only if some voter took part on trust. That voter's doubt travels with its Raft messages, so a leader that
  stayed up hears of it before it can be elected with that voter's help. Until the log has the doubt, no voter that knows of it may trust its own disk after a restart.
- One server's word closes the log only as its answer to a roll call. Otherwise one stolen key could stop all writes at will.

## Cost

- After a power cut of three or more voters, or `--trust-disk`, writes also wait for all but two of the unfenced servers. With more gone, an operator runs `recover --lost`.
- One more entry for each leader, one more small message with each batch of outcomes, one lookup in the index for each surplus copy, and at most one more journal page a second on each disk. Not measured.
- Formats: the store's label is 3, with a new journal entry and index row. The ledger, the log's commands and the streams have new parts.

## What remains

- If at most two servers know of the lost commits and both are silent, the log opens, and closes only when one returns. That needs a holder's disk to be rolled back or emptied as well, or all holders to be servers
  that the restored log has fenced or never knew. The proof below shows that no rule prevents it.
- Voters that are resumed from snapshots of their memory [unnoticed](bug-resumed-voter.md) have no doubt. Three servers then have to notice, and can only if the leader has changed or the log has not yet grown past them.

## Why the first cannot be fixed

Take a moment T, at which every disk is copied. X and Y are two servers that do not vote.

1. The power fails at T. Every server but X and Y returns.
2. The cluster goes on, and acknowledges a chunk on X, Y and a third server. The power fails. The third server, the voters, and any other that saved a later position get their disks of T back. Every server but X and Y returns.

The servers that run have the same disks in both, no memory, and the same silence from X and Y. In the first, five voters and three servers are in reach, so writes of new IDs must be taken (B8), with no operator (D8), however long two servers stay dead.
So in the second the chunk's ID is taken for a new one. A clock shows only how long the power was off. To wait for X and Y is to break those promises after every power cut that a server does not survive.

`a_restored_log_stays_closed_while_the_only_two_servers_that_know_are_silent` is the second history, and is expected to fail.

## Test

`a_copy_is_not_freed_on_older_evidence_than_its_own_note`; in the voter's `tests/history.rs`, `a_restored_log_stays_closed_however_slow_the_servers_that_know_are`,
`three_old_disks_are_noticed_although_two_voters_stayed_up` and `a_wrongly_trusted_disk_is_noticed`, and against false alarms `new_leaders_and_single_restarts_hold_no_roll_call` and
`one_servers_false_position_stops_no_write`; on real processes, `restored_voters_are_noticed_and_recover_brings_every_chunk_back`.

Reviewed independently: the end-to-end test fails if the log takes every position for its own. Two tests in `copies/tests.rs` gained only the step that reads the note, and the label test only a number.
`a_copy_that_the_log_has_lost…` now stages a conflict instead of a missing record, and demands the same; `a_committed_copy_outlives_a_log_that_has_no_record_of_it…` has the other. The rig's servers showed their
position more often than real ones, and no longer do. The review also found [three more cases](../recovery/bug-late-witnesses.md).
