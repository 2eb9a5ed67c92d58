# A reader's own pause has its queued reads shed

## How it showed

Found by an independent test of [the shedding of reads](bug-overloaded-reader-gets-nothing.md), which brought it in. A reader with 32 reads of 4 MB open is paused for 5 s. On waking, 15 were told `busy` with 5 s left, though they need 1 s.

## Cause

The pause counted as time that replies take, and made the link seem slow.

## Fix

Only the time since bytes began to come again counts (crates/links/src/fetcher/admission.rs). [One forecast for writes and reads](../../decisions/ingest-first.md) has since replaced that rule.

## Test

`a_pause_has_no_read_shed_that_still_has_the_time` in crates/client/tests/slow_link.rs, and `scripts/repro/transport/short-pause-sheds-reads`.
