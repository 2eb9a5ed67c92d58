# After `recover`, an ID that lost every copy can read as a rival's bytes

## How it showed

All three copies of a chunk and all voters' tables were lost. A put of other bytes under its ID was told `no-majority`. After `recover`, the ID read as those bytes.

## Cause

A successor adopts a copy with no mark once no marked rival can appear.

## Fix

None is possible without losing data. Take a second history, in which the ID was new, the log committed these very bytes, a reader got them from a holder that had noted that, and the
disks of the voters and of the other two holders were then lost. The disks that are left are the same in both: one unmarked copy, and no record. In the second history the copy must be adopted, or a chunk that was read is denied.

A rival can no longer win while a server or a disk with a marked copy is merely [unheard](bug-17-recover-denies-an-absent-servers-chunks.md). Nor can it while that disk is [not mounted](bug-rival-beats-an-unmounted-disk.md) and a server recalls the mount.

## Cost

None.

## Test

`a_rival_never_takes_the_id_of_a_chunk_that_lost_every_copy_and_record`, which is expected to fail.
