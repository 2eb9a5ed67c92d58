# The same bytes do not mend a lost file that came by a multipart upload

## How it showed

Found by an independent test of the S3 gateway. The same bytes do not bring back a lost file if it came by a multipart upload.

All three holders of a part are lost, and the operator puts the file again, as the runbook says.

## Cause

A write that met the same bytes in other parts renewed those by reading them from the cluster.

## Fix

If that fails, crates/files/src/mending.rs writes them from the new bytes. The manifest and the list may be lost too, so it looks for the size of part that gives the digest in the log.

If the parts had several sizes, it goes through the file from one hidden chunk that the log knows to the next. Bytes that repeat can be cut in countless ways, so that search gives up after 16 passes.

No search can find the lost manifest of an upload with `If-None-Match`. It holds a random token of 128 bits, which makes the lock exclusive, and the log has only its digest. So the winner then writes a note whose name is the token, and the log keeps that name. Writing it before the manifest would leave one for each loser of a lock. An upload through 0.3.0 has no note, nor has one whose note was refused.

## Cost

Such a put first waits for the lost chunk, and may read the new parts back several times. A conditional upload takes one more write, of 32 bytes.

## Test

`scripts/repro/interfaces/put-cannot-mend-what-came-through-s3`, with `put-cannot-mend-a-lost-manifest`, `put-cannot-mend-a-conditional-upload` and `put-cannot-mend-uneven-parts` beside it, and `uneven_parts_are_found_among_others_and_the_search_ends`.
