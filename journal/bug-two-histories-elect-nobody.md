# After a power cut, voters of two histories elected nobody

## How it showed

On real processes, in a review of [the log's digests](bug-return-to-three-resumed-voters.md). Three voters were put back with their notes and made other commits in the same term. The other two had the longer log.
All five lost power before those two were replaced. All came back, and `status` said `no-majority` for as long as it was watched, 50 s.

## Cause

Each voter took the longest log for its floor. The three could never reach it, and did not hear the two that did. Each further survey found the same floor.

## Fix

A voter that measures its floor again leaves out the log of a voter with other commits (`consensus/src/replica/recovery.rs`). That voter then counts as one that has not recovered, so all the others must answer.
Only the longer log may show the difference, so a voter that sees it says so when it answers a survey.

At first any difference was enough, and a review showed that this could lose a commit. A resumed leader had logged other entries, which nobody else got, and lost power.
It left out the two voters with the commits, and was elected by the two that had neither. Now a log is left out only if it contradicts an entry that the asking voter knows to be committed.

## Cost

If the three lose all record that anything of their own was committed, and the two have the longer log, there may still be no leader. That was not staged.
None in a log with one history. With two, the side with the majority goes on and replaces the other's seats, as it would have without the power cut.

## Test

`a_power_cut_of_all_does_not_leave_two_histories_without_a_leader` in the log's scenarios. It fails without either part of the fix.
`a_history_with_no_commit_of_its_own_does_not_replace_one_that_has_some` fails with the first form of it. `logs_of_another_history_vouch_for_no_old_disk` adds two old disks among the three.
