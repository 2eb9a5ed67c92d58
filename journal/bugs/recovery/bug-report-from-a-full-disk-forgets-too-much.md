# A report from a full disk could forget a committed copy, or undo a retirement

## How it showed

In a review of [the fix that lets a full disk report](bug-full-disk-after-a-retirement-holds-up-recover.md), and then in the two tests below. Neither was seen on real processes, and no release has them.

## Cause

- Beyond 2,048 refused notes, a copy that had been reported as marked was forgotten, on the ground that its old note stays. But a copy whose first note was refused before the recovery is reported as marked too.
  Once forgotten, it was not served in a minority. Until a restart no walk found it either, so the server would have ended its report to the next successor without it.
- A retired chunk that the disk had refused to free was claimed again when the report came to it. The log's `Retired` does not free a marked copy, so it came to rest, and the server took the retirement for carried out.
  The copy stayed for ever.

## Fix

Only a copy whose note the walk has found on the disk may be forgotten. A copy remembers through its report that an admin has retired it, and is then freed whatever its mark says, and never forgotten.

## Cost

None. No format changed.

## Test

`a_committed_copy_with_no_note_on_the_disk_is_never_forgotten` and `a_report_does_not_undo_a_retirement_that_a_full_disk_has_refused`.
