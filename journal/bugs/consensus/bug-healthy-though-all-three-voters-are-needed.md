# `status` says `healthy` of three voters that are all needed (open)

## How it showed

Found by an independent test of the log. `status` says `healthy` of a log that cannot lose one disk. Replacing the next disk ends it until `recover`.

Of four servers, one loses the disk of its `voter_data`, which stays unusable. The leader removes its seat to give it a new one, which it cannot take. The operator drains it: `drain --wait` succeeds, and `status` says `healthy`. Then the operator replaces one disk of another server, as the runbook allows.

## Cause, by reading

consensus/src/seats.rs: three voters that have been four need all three, and none can be removed. But cli/src/status.rs, `health`, compares the seats only with the servers that could vote, of which there are now three.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/healthy-though-all-three-voters-are-needed` is expected to fail. CI leaves it out, since it takes over a minute.
