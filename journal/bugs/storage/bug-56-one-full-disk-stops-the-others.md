# One full disk stopped retirements and writes on a server's other disks

## How it showed

`scripts/repro/storage/one-full-disk-stops-the-others`: something else filled one of two disks. After 150 retirements the server freed nothing on the other, and after a restart it took no writes.

## Cause

The journal's spare pages went to whoever came first, and every retirement took one on every disk. A retirement and a session each need every disk.

## Fix

A disk that has nothing of a run writes nothing for it. The last 24 pages are kept for retiring, recycling and identities. A disk that refuses even those for 5 s is dropped, and still serves reads, if
another disk has room. At first one refusal was enough, and simulator seed 379 lost a disk until its next start because it was full for 50 ms.
Since [a later fix](../recovery/bug-full-disk-after-a-retirement-holds-up-recover.md), a refused retirement drops no disk, and an identity needs no page.

A completely full disk also held up `recover`, because the file that names its log was replaced by writing a second one. If that fails for want of room, a file of one sector is now overwritten
in place. It keeps its length, so a crash leaves the old content or the new. `recover` also chose such a server to found the new log. It now prefers one that has room and a usable voter's folder.

A file system that cannot overwrite without room, such as btrfs, still refuses. That disk is dropped after 5 s if another has room, and the log waits for it and denies nothing. This was not tried.

## Cost

Notes and frees on a full file system have 24 pages fewer. A retirement has a sync to itself. Neither was measured. No format changed.

Until an overwritten file is next replaced, it may have one usable half in place of two, and an older release may take it for damaged. `recover` spends up to 0.5 s on asking the servers for their room.

## Test

`single_frees_do_not_use_up_the_pages_that_a_retirement_needs`, `a_full_disk_spends_no_page_on_the_retirement_of_a_run_that_it_lacks`,
`a_disk_that_stays_too_full_for_a_session_is_dropped_if_another_has_room`, `a_full_disk_follows_a_recovery`, the script, and `scripts/repro/storage/full-disk-holds-up-recover`, which runs in CI.
