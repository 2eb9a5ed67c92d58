# Overloaded writers stored next to nothing

## How it showed

Found by an independent test of the transport. Offered twice the ports' rate in frames of 4 MB, a cluster stored 0 to 12% of what would fit: with small chunks beside them, or with a timeout of 2 s.

## Cause

One estimate of a write's time served all sizes, and got no sample from a write that failed. And nothing kept a writer from opening so many at once that all ran out of time.

## Fix

[A write starts only if it can end in time](../../decisions/ingest-first.md#overload), going by the recent rate of its class of sizes.

## Test

`overloaded_writers_with_deadlines_store_what_fits` and `a_crowd_of_writers_keeps_out_of_ports_that_leave_no_time` in lab/sim/tests/limits.rs.
