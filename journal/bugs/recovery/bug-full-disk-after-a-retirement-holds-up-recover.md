# One completely full disk could keep a successor log shut

## How it showed

In `scripts/outside-check/run recover-with-full-disks`, three of nine servers were full when `recover` ran. It had not ended after 90 s, and all writes were refused. It ended 4 s after the disks had room.
Nothing was lost. [The fix of bug 56](../storage/bug-56-one-full-disk-stops-the-others.md) had been tested on a disk with few copies and no retired run.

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

A disk with no journal page left still held up the log, in three ways.

- **A retired run had copies in segments that it shares with others**, which are freed one by one. No chunk is stored under such a name until the store has forgotten it, so all copies under it are retired ones.
  Now reads, lists and reports pass over them, and the new incarnation is saved at once.
- **Retirements and sessions had used the last pages.** An identity that the journal refuses now goes to the `standing` file, which is overwritten in place, so there can be any number.
- **A refused retirement held up all later ones**, even those that would have made room, and got the disk dropped, for which `recover` then waited. Now the server goes on, tries it again on the side, and saves no cursor beyond it.
  The store makes room for it, or for the recycling that follows, by deleting the segments that hold nothing but that run.

## Cost

The `standing` file is of version 3, and the older ones are read. A disk that restarts between deleting such segments and recording it claims all its copies anew. A copy whose note was forgotten keeps its old one, so in a minority its holder gives an old placement, marked unconfirmed. If such a server restarts before it has room, those notes, and the copies whose release
was refused, stay until it next claims everything. After a restart, a late write into a run that was just retired waits for a checkpoint, once. None of this was measured.

## Test

`a_full_disk_that_has_retired_a_run_takes_a_new_incarnation_and_frees_no_later_chunk`, `a_report_does_not_wait_while_a_refused_note_or_release_is_tried_again`, `a_full_disk_is_reported_in_bounded_memory_and_claimed_again_once_it_has_room`,
in the store's `tests/retire_on_a_full_file_system.rs` `a_full_disk_that_cannot_free_a_retired_run_takes_a_new_incarnation`, `a_disk_with_no_page_left_takes_any_number_of_sessions` and
`a_disk_with_no_page_left_still_retires_a_run_that_has_segments_of_its_own`, in the server `a_retirement_that_a_full_disk_refuses_holds_up_no_other_and_is_not_saved_as_done`,
and on real processes `three_full_disks_do_not_hold_up_a_recovery`. That one passed with the first fix alone, when the scenario still failed.
