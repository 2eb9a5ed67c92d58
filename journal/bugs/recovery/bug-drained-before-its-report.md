# `drain --wait` called a server drained whose last copies the log did not know

## How it showed

The voters were lost, with two of a chunk's three disks, and the third holder was off during `recover`. `drain --wait` said that this server "is drained, and can be stopped",
although it had the only copy. An operator who then took its disk away would lose the chunk.

## Cause

`drain --wait` ends when healing has nothing left to move, and healing knows only the log's records. A successor has none for the chunks of a server that has not reported.
Nor has a log that went back, or one that a server is foreign to.

## Fix

It waits while the server is reporting. It then fails as `unavailable`, and says to keep the disk, if a recovery is unfinished, the log went back, or the server is unheard, foreign, ahead of the log,
has a disk that has not reported, or keeps unexplained copies. The drain itself stays in force.
At first unexplained copies were left out, and in a log that went back it waited for a survey that never comes.

A server that was off, and that the log had stopped waiting for, was still called drained: one that was declared lost, or one of the last two after [a second `init`](bug-22-second-init-changes-a-chunk.md)
or [a restore](../consensus/bug-03-the-log-went-back.md). The status now names every server that has yet to register, report or answer the roll call. `drain --wait` waits for such a server if it is up, and else says to keep its disk.
A server also sends its count of unexplained copies before the end of its report, and no longer just after.

That count could still be 0 in the log while the server kept such a copy. A server that was paused until it was fenced claims all its copies again, and began that walk by setting the count to 0.
On real processes `status` then said `healthy`, and `drain --wait` said that the server can be stopped, until the walk came to the copy. The old count now stands until the walk has ended.
And a report was repeated after 250 ms, but the count only after 2 s, so a new leader could have the first without the second. A count above 0 now goes with each report.

## Cost

During a recovery, `drain --wait` succeeds for no server. Repeat it afterwards. A server with unexplained copies is not called drained until they are adopted or discarded.

A dead server is not called drained either, if it has been off since before a recovery, a power cut of all voters or the founding. Its known copies still move.
The status has one more list of servers. During `discard`, it shows the old count until the server's walk has ended.

## Test

`scripts/repro/recovery/drained-before-its-report`, which runs in CI and was seen to fail without the fix. It stages the unfinished recovery, and `drained-with-unexplained-copies` the two later cases.
`drained-while-off`, seen to fail in all three cases, has the servers that the log does not wait for.
A foreign server was tried by hand. One that is ahead or lacks a disk is only in the unit test `a_server_that_is_ahead_or_owes_a_disks_report_may_hold_unknown_chunks`.
`an_unexplained_copy_stays_counted_until_a_walk_after_a_lapse_has_ended` and `the_count_of_unexplained_copies_is_repeated_with_each_report` were seen to fail without their fixes. The second case was not staged on real processes.
