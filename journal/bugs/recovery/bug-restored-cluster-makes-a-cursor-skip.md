# A cursor skipped chunks of a cluster that was put back from a backup

Found by an independent test of the operator's tools.

## How it showed

A follower went on from a cursor that it had saved before the restore. It skipped 20 of 30 new chunks, with no warning.

## Cause

The restored log gave out the same commit numbers again.

## Fix

Voters on copied folders hold a roll call. At each roll call the numbers now jump by 2³⁶ plus a random amount, and a cursor within a jump is refused.
Going back to the jump's start was rejected: after two restores nothing says at which jump the histories parted.
At first a jump changed the newest cursor at once, and the test that compares answers across a power cut failed. It now shows only with the next commit.

Cursors now jump after a power cut too. The log has a new kind of entry, so that older ones replay with no jump, and the table has a row of jumps.
A restore that the voters cannot notice, such as that of every machine with its memory, begins no roll call.

## Test

`a_cursor_from_after_a_backup_is_refused_once_that_is_put_back`, and those in `placement/src/feed/jumps.rs`.
