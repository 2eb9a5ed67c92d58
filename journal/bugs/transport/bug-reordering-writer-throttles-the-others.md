# One writer's reordered packets closed the ports to all

## How it showed

Found by an independent test of the transport. One writer's path delayed each packet by 0 to 10 ms. A sound writer's frames then took 6 s in place of 20 ms.

## Cause

A port has one budget. It took the gaps for overflow of a shallow buffer, and the delays for a queue in it.

## Fix

While over 8% of a path's packets are overtaken by later data, its gaps count only if they stay open for 32 ms, and its delay only as far as all packets have it (crates/transfer/src/receiver/reordering.rs).
The median wait of both writers together fell from up to 1.7 s to 14 ms. A queue that is shorter than the jitter shows late on such a path.

## Test

`a_writer_whose_path_reorders_its_packets_delays_no_other` in crates/transfer/tests/network/faults.rs.
