# `drain` leaves fewer than three servers, and `status` says `healthy` (open)

## How it showed

Found by an independent test of the operator's tools. `drain` leaves fewer than three servers with no word. All writes are then told to slow down, and `status` says `healthy`.

Three of five servers are drained, in a cluster that holds no chunk. With chunks, `status` says `healing` instead.

## Cause, by reading

`Command::Drain` has no floor (crates/placement/src/state_machine.rs), and `health` (crates/cli/src/status.rs) does not look at the count of groups. `doctor` counts draining servers' space as free.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/drain-leaves-too-few-servers` is expected to fail.
