# A returned pack is lost at the next `recover`

## How it showed

Found by an independent attempt to break the fixes of the store and of following. A sealed run's pack is put back and read. After a later `recover` its frame was `not-found` in 4 of 6 runs. Another `--adopt` mends that. But `discard`, which `status` names, deletes the true copies: the frame was lost for good in both runs that went on to it. The code is newer than 4a446ef2.

## Cause

In a sealed run the pack took its link back from the empty chunk. That changed an ID's content, and left [two sets of marked copies](bug-frame-changes-its-bytes-at-the-next-recover.md).

## Fix

A link that was given up stays empty. `recover --adopt` repeats the pack as a new link at the chain's end, which the log lets an admin add to a sealed run. `status` names `--adopt` before `discard`.

## Cost

The pack's first copies take room until `discard`.

## Test

`a_sealed_run_with_a_changed_frame_gets_the_rest_back_and_keeps_it_all`, and `scripts/repro/returned-pack-is-lost-at-the-next-recover`.

**How it ended.** No chunk is put back any more, since [no name is freed unasked](../../decisions/doubtful-runs.md). `scripts/repro/recovery/lost-pack-hides-later-frames` and `returned-last-pack-is-never-put-back` have replaced those tests.
