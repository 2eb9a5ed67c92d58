# A foreign server that lacked a disk called that disk's IDs free

## How it showed

After [a second `init`](bug-22-second-init-changes-a-chunk.md), a server with two disks came back with one of them failed. `status` called it foreign, and writers asked it about each ID.
Two of the three IDs that it held took other bytes.

## Cause

Writers use the lookup that was made for readers with no majority. To those, "not here" and "cannot tell" are the same, so a server gave an empty answer for a disk that was missing or gave an error.

## Fix

A server that finds nothing and could not ask every configured disk now refuses the lookup as `unavailable`. A reader takes that as before. A writer takes only an empty answer for the word that its IDs are free,
and after any other asks again about the IDs that were not in it.

A review found that a disk which failed while a lookup waited for it still counted as asked, since it stays readable and its missing answer passed for "not here". That lookup now fails too.

## Cost

While such a server lacks a disk, no new ID is taken, just as while it is off. `recover --lost` with the server's name ends that. No format changed.

## Test

`a_foreign_server_that_lacks_a_disk_calls_no_id_free`, on real processes, and `a_lookup_fails_if_a_disk_is_dropped_before_it_has_answered`.
