# `ls --missing` found gaps in a whole run

**Found by** an independent test of the fixes of the clients.

## How it showed

One counter ran through several folders or hosts, and the command exited 3.

## Cause

Each folder was taken for a scan of its own. Release 0.3.0 did not have this.

## Fix

Scans are checked apart only if a number comes twice among them. The cost: a scan with random names whose frames all lie in the gap of another, and fill it exactly, passes. Its names are those of one counter.

## Test

`a_whole_run_raises_no_alarm`, and `scripts/repro/interfaces/ls-missing-finds-gaps-in-a-whole-run`.
