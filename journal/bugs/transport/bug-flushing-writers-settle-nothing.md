# Writers that flushed together had nothing settled for seconds

## How it showed

Found by an independent test of overload. 72 writers send bursts of 3.6 MB chunks to 20 servers, beside two slow ports, a frozen leader and a full rack.
On the relay some writers had nothing settled for 5 or 6 s, which breaks *majority-writes*. The simulator showed no violation.

## Cause

Each writer sent four chunks at once, to different ports. With every port full, that gained nothing and made each chunk take four times as long, so a writer's chunks all ended together.
The simulator has the same silences, of up to 3.6 s, just under the 4 s that the checker allows.

## Fix

In a crowd, a writer sends only as many writes at once as its share of a port carries in 2 s (`most_in_a_crowd` in crates/transfer/src/sender/admission.rs).
In the simulator the longest silence of a run fell from 2.9–3.6 s to 2.3–3.0 s, and with 48 even writers from 3.0 to 1.6 s.
With 1 s in place of 2, frozen servers cost full ports 7% of their goodput.

The relay was not measured with the fix: this workload needs far more than four cores there.

## Cost

Full ports carry 1% less in the transport's `collapse` workload.

## Test

`each_writer_of_a_crowd_has_a_write_settled_about_every_two_seconds` in lab/sim/tests/flush.rs.
