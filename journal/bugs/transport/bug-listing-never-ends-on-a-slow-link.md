# A listing never ended on a slow link

## How it showed

Found by an independent test of overload. `ls` of a run of 5,000 frames, by a client that gets 0.8 Mb/s, as one of 128 behind 100 Mb/s does.

A page of a listing takes some seconds to arrive. No fault.

## Cause

Only a whole message counted as a voter's sign of life. Pongs wait behind the page, so the client asked the next voter for the same page too, and closed each stream that had been "silent" for 1 s. At the deadline it said `unavailable` unless there was an election.

## Fix

Bytes that arrive are a sign of life, from a voter as from a holder. A node may leave a voter in the midst of a message, since that voter's link may be the slow one, and then closes its stream. Once most have been as slow, it stays while bytes keep coming (crates/links/src/attachment/long_waits.rs).
A request that runs out of time beside a working log, or that a server refuses as busy, is `busy`.

## Cost

On a slow link, each page takes up to 2 s longer than its bytes need.

## Test

`a_page_that_takes_the_link_most_of_the_timeout_arrives` and the next test in crates/client/tests/slow_link.rs, and `scripts/repro/transport/listing-never-ends-on-a-slow-link`.
