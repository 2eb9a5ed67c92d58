# Open: a retry on a second disk outlives its retired run

## How it showed

`chunkcast sim --seed 20000025` fails `retired-freed` at 1067e75a: one copy of a retired run is still on a disk 23 s later. Readers are told `retired`, so it costs only space.

## Cause

The server has the chunk's noted copy on a hard disk. All of this happens within 8 ms:

1. The run is retired. The flash disk carries that out at once, and the hard disk at the end of its cycle.
2. A retry of the chunk is stored on the flash disk, and claimed.
3. The log answers `Retired`. The release lists all disks, and finds the noted copy, which is still there.
4. A noted copy waits for the signed order, so the server frees nothing. But the flash disk has had that order already.

The new copy has no note, so the next start should claim and free it. That was not tested.

## What should mend it

If the log answers `Retired` for a copy that a writer has just sent, it should be listed and freed only on the disk that its claim named. A trial of that passed seeds 0 to 99, and is not yet merged.
In it seed 20,000,013 ended a put with `Unavailable`, for no known cause. Later changes have moved seed 20,000,025, which now passes without any mend.
