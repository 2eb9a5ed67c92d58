# Three of five voters ran, and no write was taken

## How it showed

With two voters dead, a clean restart of a third stopped all writes (`scripts/repro/consensus/restart-with-two-dead-voters`, `power-cut-three-voters-return`). The error said that most
voters were out of reach. The checker excused it, because it took every restarted voter for away until three others had answered.

## Cause

Every start was taken for one on an old disk, and that needs three other voters.

## Fix

A voter that has recovered writes the header of its newest record to a note in `/dev/shm`, after each fsync and before any promise leaves. If the next process finds that record in the log, as
the last or the last but one, it has forgotten nothing and takes part at once. Any other start blanks the note first. [consensus.md](../../../docs/internals/consensus.md#the-note) says what ties
the note to one boot, one user and one folder. The rigs erase it at a power loss, and never roll it back.

The checker and the simulator's operator now excuse only a voter that lost power or its disk.

## What stays open

After a real power cut, three voters cannot go on by themselves, and no rule can let them. Take two histories, each of which ends in a power cut from which A, B and C return:

1. Nothing was committed after entry *n*.
2. While A and B were away, C, D and E committed entry *n* + 1. C returns with its disk as it was at *n*.

A, B and C have the same bytes on their disks in both, nothing in memory, and no word from D or E. So they act alike in both. If they go on in the first, they go on in the second,
and lose a commit to a single old disk. With four back, the same holds for two old disks. `three_voters_that_return_from_a_power_cut_cannot_tell_whether_a_commit_is_missing` stages both histories
and compares the disks. Asking the servers does not settle it either: those that heard of entry *n* + 1 may be C, D and E.

So the voters wait, and the error and `status` name the command with which an operator vouches for the disks.

## Cost

One write of 24 bytes to memory for each fsync of the log, and one more fsync when a voter has recovered; neither was measured. One small file in `/dev/shm` for each voter. No format changes.

## Test

`a_process_that_restarts_on_its_intact_disk_goes_on_with_two_voters_dead`, `a_restart_does_not_end_the_wait_of_a_voter_on_an_old_disk`, the tests of `server/src/process/note.rs`, and with real processes
and no root `a_third_voter_restarts_while_two_are_dead_and_writes_go_on`. `writes_go_on_when_a_third_voter_restarts_and_a_stop_is_caught` shows that the checker now reports the bug.

Expected to fail: `three_voters_that_return_from_a_power_cut_go_on`, and with real processes `three_voters_that_return_from_a_real_power_cut_take_writes`.

Reviewed independently: the checker, `promise_judge.py` and the simulator's operator only became stricter for restarts. With two voters dead, 25 rounds of killing and restarting up to all three
others under load never needed an operator.
