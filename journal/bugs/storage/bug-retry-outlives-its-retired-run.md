# A retry on a second disk outlived its retired run

## How it showed

`chunkcast sim --seed 20000025` fails `retired-freed` at 1067e75a: one copy of a retired run is still on a disk 23 s later. Readers are told `retired`, so it costs only space.

## Cause

The server has the chunk's noted copy on a hard disk. All of this happens within 8 ms:

1. The run is retired. The flash disk carries that out at once, and the hard disk at the end of its cycle.
2. A retry of the chunk is stored on the flash disk, and claimed.
3. The log answers `Retired`. The release lists all disks, and finds the noted copy, which is still there.
4. A noted copy waits for the signed order, so the server frees nothing. But the flash disk has had that order already.

The new copy has no note, so the next start should claim and free it. That was not tested.

## The mend

If the log answers `Retired` for a copy that a writer has just sent, the server lists and frees it only on the disk that its claim named.
`a_retry_in_a_retired_run_is_released_on_its_own_disk_alone` tests that in the core. Later changes had moved seed 20,000,025, so no seed shows it.

The mend waited for a while, because with it seed 20,000,013 ended a put with `Unavailable`. That was another bug, into which the mend had moved the seed.
The last of its twelve servers was full at 33.8 s. The writer shed the put at 35.7 s, and had no rule that named full servers as the cause. Commit 93c1c86b added that rule.
