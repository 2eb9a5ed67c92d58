# Too many clients of one key were told `no-majority`

## How it showed

Found by an independent test of overload. A hundred idle clients share `writer.key`, on servers that may open 1,024 files. Then one more writes.

One key has half of a port's streams. That is 64 clients at this limit on files, of which the server warns, and 8,192 at any limit. No fault.

## Cause

`Streams::admit` (crates/net/src/stream.rs) closed the stream after its handshake, with no word. To the client that was a voter out of reach.

## Fix

The port says `TooManyStreams` before it closes, and the client says `busy` with that cause. All clients together leave an eighth of a port's streams, so that servers get in and further clients can be told.

## Cost

A new message on the wire.

## Test

`a_client_for_which_no_voter_has_room_is_told_so` in crates/client/tests/slow_link.rs, and `scripts/repro/transport/many-clients-are-told-no-majority`.
