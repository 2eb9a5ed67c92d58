# A retry was acknowledged on pending copies that had rotted

## How it showed

`scripts/repro/storage/retry-trusts-unverified-pending-copies`: two copies rotted while their claims were open. A retry exited 0, and one failure later the chunk was lost.

## Cause

Bytes for a copy that was claimed already were dropped, and the writer was given that claim's verdict. The copy was not read.

## Fix

The server runs `Keep` again on the copy's disk, which verifies it or mends it, and then makes a new claim. A holder that the retry does not reach with its bytes is sent `Verify`; see [bug 1](../placement/bug-01-dead-holders.md).

## Cost

One read and one claim for each such copy. `catch-up.toml`, which has thousands of retries, did not change. No format changed.

## Test

`a_retry_that_meets_a_pending_claim_has_the_copy_verified_and_mended_first`, and `a_holder_that_gave_no_verdict_must_read_its_copy`.
