# One completely full disk could keep a successor log shut

## How it showed

In `scripts/outside-check/run recover-with-full-disks`, three of nine servers were full when `recover` ran. It had not ended after 90 s, and all writes were refused. It ended 4 s after the disks had room.
Nothing was lost. [The fix of bug 56](bug-56-one-full-disk-stops-the-others.md) had been tested on a disk with few copies and no retired run.

## Cause

There were two, and the first hid the second.

- A successor gives every disk a new incarnation. Before it saved one, the store had to forget its retirements, since their names may be free again. That takes a checkpoint of the index, which a full disk refuses.
  So a server that had lately retired a run never got a session.
- Each reported copy gets a new note, and a full disk has journal pages for about a thousand. The others were tried again at each tick, and counted as unsettled meanwhile. The server judged its report
  at the same interval, just after the tick, so it never saw it complete. A refused release held up the walk outright.

## Fix

The new incarnation needs only that the retired copies are gone. The index remembers which retirements may be an earlier log's, which after a restart is all that it has.
The first chunk under such a name makes the store forget them, or is refused for want of room.

A report no longer waits for a note or a release that the disk has refused. A copy whose release was refused is offered to the next successor too.
At most 2,048 refused notes and releases of reported copies are kept in memory; there was no bound. If any were forgotten, the server claims everything again once the disk has taken the others.

The first form of this fix had [two bugs of its own](bug-report-from-a-full-disk-forgets-too-much.md), and still let thousands of refused releases hold up the log.

## Still open

A full disk holds up the log if a retired run has copies in segments that it shares with other runs, and the journal has no pages left to free them one by one. Make room on it.
`a_full_disk_that_cannot_free_a_retired_run_takes_a_new_incarnation` shows this, and is expected to fail. No fix was tried. Such copies would have to be hidden from every read, list and report until they are freed.

## Cost

No format changed. A copy whose note was forgotten keeps its old one, so in a minority its holder gives an old placement, marked unconfirmed. If such a server restarts before it has room, those notes, and the copies whose release
was refused, stay until it next claims everything. After a restart, a late write into a run that was just retired waits for a checkpoint, once. None of this was measured.

## Test

`a_full_disk_that_has_retired_a_run_takes_a_new_incarnation_and_frees_no_later_chunk`, `a_report_does_not_wait_while_a_refused_note_or_release_is_tried_again`, `a_full_disk_is_reported_in_bounded_memory_and_claimed_again_once_it_has_room`,
and on real processes `three_full_disks_do_not_hold_up_a_recovery`. That one passed with the first fix alone, when the scenario still failed.
