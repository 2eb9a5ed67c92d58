# `drain` leaves fewer than three servers, and `status` says `healthy`

## How it showed

Found by an independent test of the operator's tools. `drain` leaves fewer than three servers with no word. All writes are then told to slow down, and `status` says `healthy`.

Three of five servers are drained, in a cluster that holds no chunk. With chunks, `status` says `healing` instead.

## Cause

`Command::Drain` has no floor (crates/placement/src/state_machine.rs), and `health` (crates/cli/src/status.rs) does not look at the count of groups. `doctor` counts draining servers' space as free.

## Fix

`drain` refuses a running server that is one of the last three. If fewer are left all the same, as when one was dead, `status` says `degraded` and why.

## Cost

In a cluster of three, a running server's successor must be added before it is drained.

## Test

`three_servers_must_stay_undrained`, and `scripts/repro/placement/drain-leaves-too-few-servers`, which runs in CI.
