# `status` says `healthy` of three voters that are all needed

## How it showed

Found by an independent test of the log. `status` says `healthy` of a log that cannot lose one disk. Replacing the next disk ends it until `recover`.

Of four servers, one loses the disk of its `voter_data`, which stays unusable. The leader removes its seat to give it a new one, which it cannot take. The operator drains it: `drain --wait` succeeds, and `status` says `healthy`. Then the operator replaces one disk of another server, as the runbook allows.

## Cause

consensus/src/seats.rs: three voters that have been four need all three, and none can be removed. But cli/src/status.rs, `health`, compares the seats only with the servers that could vote, of which there are now three.

## Fix

The status says whether the log needs every voter. The health is then `degraded`, and a line says to add a server before a disk is replaced.

## Cost

The status has a new field on the wire.

## Test

`a_log_that_needs_every_voter_is_not_healthy`, and `scripts/repro/consensus/healthy-though-all-three-voters-are-needed`, which runs in CI.
