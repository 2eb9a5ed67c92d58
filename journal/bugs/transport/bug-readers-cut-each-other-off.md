# Readers of one key cut each other off

## How it showed

Found by an independent test of overload. Eight users with the usual `reader.key` fetch one 60 MB file, each over a 200 Mb/s link of their own.

More readers of one key than a server's read memory holds replies for, with replies that take over 2 s. No fault.

## Cause

A server closes a stream that has stalled for 2 s while another waits for its memory. Only a whole reply counted as progress, so a reader that took bytes as fast as its link allowed was cut off. It started again from the first byte, and had the next one cut off. Its hedges also held memory on all three holders.

## Fix

The driver tells the core when a peer takes bytes (`Core::on_leaving`), and that counts as progress. A reader that gets one reply from two holders closes the slower stream (crates/links/src/fetcher/waste.rs).

## Cost

A slow reader keeps its reply's memory for as long as it takes bytes. Further large reads of that key turn to another holder meanwhile, or are `busy`.

## Test

`a_stream_that_takes_bytes_is_not_stalled_however_long_its_reply_takes` in crates/server, `a_lone_read_does_not_share_its_slow_link_with_its_own_hedges` in crates/client/tests/slow_link.rs, and `scripts/repro/transport/readers-cut-each-other-off`.
