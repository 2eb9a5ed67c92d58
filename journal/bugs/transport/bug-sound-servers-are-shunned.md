# A writer shunned sound servers, since the others seemed to carry tens of gigabytes a second

## How it showed

`scripts/repro/network/server-with-two-cards` failed in CI. With one card left, the server received 3 MB of a load of 200 MB, where 75 MB is an even part.
The first guess was that the failed card had left a low estimate behind. But the card had failed 10 s before, and each load has a new writer.

In 18 runs on busy cores the server got 90 to 113 MB, but three times 56. A trace of the writer showed that any server could get nothing for 2 s, with both cards or one.
Once three servers of eight took every copy.

## Cause

A writer compares a port's capacity with what the other ports carry, and squares the ratio. It took what a port carries to be its capacity times its load. Both factors can be far off:

- A capacity that is being forgotten grows as e to the square of the seconds, up to 4 TB/s.
- The load is the greater of the use, the time for which packets were dear, and the processor's load.

So ports that got 20 MB/s seemed to carry 40 GB/s. A server that had just measured 200 MB/s was then a thousand to a million times too slow. It got nothing until its report was 2 s old.
Its next copies could find the port full again. Only ports with no configured rate forget without bound, and it takes hosts that stall to make a quick port seem full.

## Fix

A report says what has lately come in at the port, in `carried_kb_s`. Bounding the product by the share times the transfers would have needed no new field, but still gave 4 GB/s in the trace.

## Test

`a_port_with_room_is_not_shunned_beside_others_whose_capacity_is_being_forgotten` in `crates/transfer/src/sender/route.rs` has the trace's figures. The case is unchanged.
