# Rot in a server's file of retirements was never found

## How it showed

Found by an independent test of the archive and recovery. One bit rots in `retirements` on both servers that do not vote. `scrub` passes, and `status` says `healthy`. After the voters' disks are lost, `recover` opens without the evictions, and an evicted run is `not-found`.

## Cause

Only a recovery read that file.

## Fix

Each scrub compares it with its checksum. If they differ, the server fetches the retirements from the log again. The damaged file stays until their first page has come, since a recovery may still need the part that is sound.

## Cost

Each scrub reads about 100 bytes for each retirement. No format changed.

## Test

`a_scrub_has_a_damaged_catalogue_fetched_again`, and `scripts/repro/storage/scrub-misses-rot-in-the-retirements`, which runs in CI.
