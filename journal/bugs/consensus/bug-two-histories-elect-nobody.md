# Open: after a power cut, voters of two histories elect nobody

## How it showed

On real processes, in a review of [the log's digests](bug-return-to-three-resumed-voters.md). Three voters were put back with their notes and made other commits in the same term. The other two had the longer log.
All five lost power before those two were replaced. All came back, and `status` said `no-majority` for as long as it was watched, 50 s.

## Cause

Each voter took the longest log for its floor. The three could never reach it, and did not hear the two that did. Each further survey found the same floor.

## Two fixes that were undone

Both had a voter that measures its floor again leave out the log of a voter with other commits. Both could lose a commit, which is worse than having no leader.

1. **Any difference was enough.** A resumed leader had logged other entries, which nobody else got, and lost power. It left out the two voters with the commits, and was elected by the two that had neither.
2. **The log had to contradict an entry that the asking voter knew to be committed.** But the shorter log cannot tell, so it took the other's `Diverged` for that, and that message also answers anything else from a voter that is heard no more.
   The same resumed leader asked each new leader for a read, got that answer, and was elected as before. Of 1,500 random schedules of cuts, kills and power cuts from that start, 128 changed a committed entry. None did without the fix.
   It also left the stall in 7 of 8 staged cases, in which the three had no record that anything of their own was committed.

A `Diverged` that says whose commit is contradicted might mend the second. It was not tried, and would leave those seven.

## The way out

A leader could only close such a log, since each side lacks commits of the other. So after 5 s with every voter in reach and no leader, a voter that several contradict says `log-went-back` in `status`, which names `recover`.
On real processes, `scripts/repro/consensus/two-histories-elect-nobody` then reads the chunks of both histories. Writes say `no-majority` meanwhile.

Do not start the three resumed voters with `--trust-disk`. In the simulator they then went on in all eight cases, but the commits that only the other two have [are lost](bug-resumed-voter.md#what-stays-open).

## Test

In the log's scenarios, `a_power_cut_of_all_does_not_leave_two_histories_without_a_leader` is expected to fail, and `an_operators_word_for_the_three_ends_the_stall_of_two_histories` shows the way out.
`a_history_with_no_commit_of_its_own_does_not_replace_one_that_has_some` fails with either fix. `logs_of_another_history_vouch_for_no_old_disk` adds two old disks among the three, and no commit may change. `old_disks_beside_a_longer_history_elect_a_leader` demands progress there too, and is expected to fail.
