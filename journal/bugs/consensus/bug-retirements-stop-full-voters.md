# Retirements stopped voters whose disks were full

## How it showed

Something else kept all five voters' disks full while small runs were retired. In `scripts/repro/consensus/retirements-stop-full-voters`, 600 retirements passed, and after a restart every voter stopped at its first write.
With no leader, reads failed too.

## Cause

The log allocated 256 KiB past its last record, and lost that in four ways.

- Each start began a new file, which got no space. So did the end of a segment.
- Claims drew on it as retirements do.
- A leader whose checkpoint found no room handed over, every 2 s, and each election is written.
- Nothing kept the last of it for elections.

## Fix

The reserve is a quarter of a segment, which is 4 MiB. A start goes on in the newest file, after it has zeroed a torn record. A new file is begun only if it gets a whole reserve.
Voters tell the leader how much they have left. With a majority under three quarters, it proposes only retirements and what they need, and claims wait. Under an eighth, retirements get `busy`, and reads go on.
A full leader hands over only to a voter with room.

A file of ballast, deleted when the disk is full, was not built: whatever filled the disk would take that space too.

## What remains

Any reserve ends. This one holds some thousands of retirements, each of which frees space. If something else takes all of that, the voters then refuse retirements as `busy` until a megabyte or two are freed. `retire` asks again until its timeout, and says `unavailable`.
A file system that copies on write does not keep allocated space.

## Test

`the_reserve_outlasts_restarts_and_the_end_of_a_segment`, the voter's `tests/reserve.rs`, and the script above.
`runs_can_be_retired_for_as_long_as_the_voters_disks_stay_full` is expected to fail.
