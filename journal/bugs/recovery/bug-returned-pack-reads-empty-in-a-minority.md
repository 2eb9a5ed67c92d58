# A returned pack reads as empty in a minority

## How it showed

Found by an independent attempt to break the fixes of the store and of following. A pack is put back and read. Its holders and a majority are then killed. `get` of the pack exits 0 with no bytes, in 2 of 2 runs. `series get` rightly says `unavailable`. A `discard` straight after the adoption avoided it. The code is newer than 4a446ef2.

## Cause

The pack had taken its link back, and the empty chunk's holders kept their marks and receipts.

## Fix

The pack [gets a new link](bug-returned-pack-is-lost-at-the-next-recover.md), so no ID changes. A server offers no [superseded](bug-frame-changes-its-bytes-at-the-next-recover.md) copy to a reader.

## Test

`scripts/repro/returned-pack-reads-empty-in-a-minority`.

**How it ended.** No chunk is put back any more, since [no name is freed unasked](../../decisions/doubtful-runs.md). `scripts/repro/recovery/lost-pack-hides-later-frames` and `returned-last-pack-is-never-put-back` have replaced those tests.
