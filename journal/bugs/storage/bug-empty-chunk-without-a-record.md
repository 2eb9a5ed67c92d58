# An empty chunk counted as a copy although its record was gone

## How it showed

`disks-put-back` of the outside check, on 3c74d093 with seed 8101, broke B1 for one chunk of 31,088. The log named servers 0, 4 and 5, and only 0 and 4 had its record. The chunk had no bytes.
Server 5 had stored it, and an older copy of its folder was then written over its files. The chunk was rebuilt on server 0. Later it left server 7, whose folder was put back too, and the log named 5 again.
No read was wrong. But a store that loses its index finds its copies by their records, so it would not have found this one.

## Cause

A store verifies a copy by the digest of its payload, and an empty payload matches wherever it is read. A store that is sent a chunk which it has verified writes nothing. f7c1d65 reads in the same way.
The logs do not show that server 5 took this path, but the test shows that a store does.

## Fix

For an empty chunk, a read also demands a sound header. Other chunks are read as before.

## Test

`an_empty_chunk_whose_record_is_gone_is_damaged_and_is_written_again` fails without the fix.
