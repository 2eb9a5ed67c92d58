# Small chunks exceeded a writer's rate bound

## How it showed

Found by an independent test of overload. `put --rate-limit 2` of a folder of small files, with all that leaves the writer's machine counted at the switch.

Chunks that are not much larger than their IDs. No fault.

## Cause

Every write's ID goes to a voter too, on a stream, and `put` of a folder first asks about each file. The token bucket saw only datagrams.

## Fix

Every request to a voter draws tokens, with an allowance for headers and acknowledgements. Single calls' questions get at most half of the bound while writes are open.
A first version let a large request wait for tokens in hand. Control packets then kept the bucket in debt, and no write ended.

## Cost

Tiny chunks go about half as fast under a bound, and a bounded client's lookups obey it too. Heartbeats, handshakes and the acknowledgements of chunks that are read stay outside it.

## Test

`what_small_writes_ask_of_their_voter_counts_against_the_rate_bound` in crates/client/tests/stalled_puts.rs, and `scripts/repro/transport/small-chunks-exceed-the-rate-bound`.
The rest was [mended later](bug-streams-go-round-the-rate-bound.md).
