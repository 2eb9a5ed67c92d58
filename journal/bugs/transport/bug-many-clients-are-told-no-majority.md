# Too many clients of one key are told `no-majority` (open)

## How it showed

Found by an independent test of overload. A hundred idle clients share `writer.key`, on servers that may open 1,024 files. Then one more writes.

One key has half of a port's streams. That is 64 clients at this limit on files, of which the server warns, and 8,192 at any limit. No fault.

## Cause, by reading

`Streams::admit` (crates/net/src/stream.rs) closes the stream after its handshake, with no word. To the client that is a voter out of reach (`Attachment::on_stream`, crates/links/src/attachment.rs).

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/many-clients-are-told-no-majority` is expected to fail. CI leaves it out, since it runs a hundred clients.
