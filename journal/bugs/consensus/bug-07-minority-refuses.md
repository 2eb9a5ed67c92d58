# A minority refused acknowledged chunks whose holder it could reach

## How it showed

`scripts/repro/consensus/minority-holder-refuses-acknowledged-chunk`: after a partition under load, the newest acknowledged chunks on the server that was cut off were `unavailable` on its side.

## Cause

The writer did without a holder that had not heard the verdict, and that holder served only what it had noted. `Verified` was also given for a copy with no note.

## Fix

That of [bug 1](../placement/bug-01-dead-holders.md): no write is acknowledged until all three holders have durably noted the commit, so each serves it after a restart too.
`Verified` now needs the note, on the disk that has the good copy. A repeated `Ask` is answered `Expecting` while the disk works on the first, so that a slow holder does not seem silent.

## Cost

That of bug 1, and one look at the index for each `Verify`.

## Test

`a_good_copy_is_confirmed_only_if_it_is_noted`, and `an_acknowledged_chunk_that_its_holder_cannot_serve_is_caught` in the simulator.

*holder-serves* was waived if the holder, the writer or any voter had been disturbed within 3 s before the acknowledgement, and `scripts/promise_judge.py` waived
any holder that had been away since the write began. Both excuses are gone. *synced-when-acked* now demands the note as well as the bytes.

Reviewed independently: the checker's excuse is only removed, and `may_have_freed` in the judge is narrower than the excuse that it replaced.
