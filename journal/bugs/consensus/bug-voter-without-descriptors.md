# A voter that met a shortage of descriptors at its start never ran

## How it showed

By reading the code, and then with `scripts/repro/consensus/voter-runs-out-of-descriptors`, which lowers the limit of a running server. A voter that runs out while it is running stops, is tried every second, and comes back with its seat. That was right already.

## Cause

A voter was tried again only once its seat was known. If the shortage came before its folder had been read, it stayed down until a restart, and a failure to open the folder above was kept for good.
A shortage while its note was read passed for the absence of a note, so the note was voided and the voter waited for all the others as after a power cut.

## Fix

A shortage at any of these steps fails that try alone, and the next comes a second later.

## Cost

None. A voter still stops for as long as the shortage lasts, since it could not write its log.

## Test

The script, which runs in CI. It does not reach the reading of the note.
