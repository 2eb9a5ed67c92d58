# A pack that returns after its run was archived cannot enter the archive

## How it showed

Found by an independent attempt to break the fixes of the store and of following. A run is archived while its pack is given up. Once the pack is put back, `evict` exits 4 and says to archive the run again, and `archive` exits 7, to a new place too (2 of 2 runs).

With `--evicted` the run is also evicted meanwhile. `recover --adopt` then exits 0 with no word of the pack, and the frame stays `not-found` although its holders are back (3 of 3). The runbook's next step is `discard`. The code is newer than 4a446ef2.

## Cause

The archive had the empty chunk that stood in for the pack, and the cluster then had other bytes under that ID. And `--adopt` did not look at evicted runs.

## Fix

The pack [gets a new link](../recovery/bug-returned-pack-is-lost-at-the-next-recover.md), so the run only gains a chunk. For an evicted run, `--adopt` [adds that link to the archive](bug-eviction-deletes-a-late-servers-last-copies.md).

## Test

`a_sealed_run_with_a_changed_frame_gets_the_rest_back_and_keeps_it_all`, `a_pack_that_returns_after_its_runs_eviction_joins_the_archive`, and `scripts/repro/returned-pack-and-archives`.

**How it ended.** No chunk is put back any more, since [no name is freed unasked](../../decisions/doubtful-runs.md). `scripts/repro/recovery/lost-pack-hides-later-frames` and `returned-last-pack-is-never-put-back` have replaced those tests.
