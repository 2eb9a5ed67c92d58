# An evicted run's only copy can rot unnoticed (open)

## How it showed

Found by an independent audit of the documents. A byte changes in the archive of an evicted run. The chunk is gone, but `scrub` passes and `status` says `healthy`.

## Cause

An eviction hands the run to one archive. Only `archived verify` reads that again.

## Fix

Open. `evict` verifies the archive first, and no more is planned.

## Test

`scripts/repro/rotten-archive-goes-unnoticed` is expected to fail.
