# A reader with a made-up record gets uncommitted bytes (open)

## How it showed

Found by an independent audit of the documents. By reading, a client that sends `ReadCommitted` with the right ID, size and digest gets a copy that was never committed.

## Cause

A holder that has not heard of a commit [takes the reader's record](../consensus/bug-unacknowledged-chunk-in-a-minority.md) for it.

## Fix

Open. No fix has been tried. A holder that is cut off can ask nobody, so each record that a reader gets would need a voter's signature. To refuse instead would deny committed chunks in a minority.

## Test

`a_reader_with_a_made_up_record_gets_no_bytes` is expected to fail.
