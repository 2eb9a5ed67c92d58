# A pack that returns after its run was archived cannot enter the archive (open)

## How it showed

Found by an independent attempt to break the fixes of the store and of following. A run is archived while its pack is given up. Once the pack is put back, `evict` exits 4 and says to archive the run again, and `archive` exits 7, to a new place too (2 of 2 runs).

With `--evicted` the run is also evicted meanwhile. `recover --adopt` then exits 0 with no word of the pack, and the frame stays `not-found` although its holders are back (3 of 3). The runbook's next step is `discard`. The code is newer than 4a446ef2.

## Cause, by reading

The archive has the empty chunk that stood in for the pack.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/returned-pack-and-archives` is expected to fail.
