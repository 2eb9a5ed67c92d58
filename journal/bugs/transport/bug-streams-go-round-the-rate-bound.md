# Holds, handshakes and requests of reads went round the rate bound

## How it showed

Found by an independent test of the transport. A writer that put into many folders sent 4 Mb/s with a bound of 2. The other exceptions were known.

## Cause

Each part of the client had to remember to draw tokens, and most did not.

## Fix

All that leaves on streams passes the token bucket at the end of the client's turn (`Sender::pass_streams`), and a handshake counts as 4 KiB. Holds, reports and fetches are not made while they have had half of the bound, so they starve no write.
TCP's own acknowledgements of replies cannot be held back, and stay outside.

## Test

`holds_and_requests_to_holders_count_against_the_rate_bound_and_leave_room_for_writes` in crates/client/tests/stalled_puts.rs.
