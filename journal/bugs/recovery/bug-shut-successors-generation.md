# Open: a shut successor gives generations above those of a log that is still live

## How it showed

In `recover-beside-the-log` of [the outside check](../../runs/outside-check-runs.md), on e674347, once in 16,968 cases. An admin had begun `recover` in a minority. A client there was told generation 1,128,498, unconfirmed.
Two seconds later the live log confirmed generation 2, with other holders. No bytes were wrong, and no confirmed answer went back.

## Cause

A successor's generations start beyond the old log's, and it gives placements while it is still shut. If the old log was only cut off, that log goes on with its own low numbers.
So an unconfirmed answer can be of a later generation than a confirmed one that follows it, where [the promise](../../../docs/reference/promises.md) allows only an earlier one.

## Fix

None was tried. A shut successor could give its placements with no generation until it has opened.

## Test

`a_shut_successor_gives_no_generation_above_those_of_a_log_that_may_be_live` in crates/voter/src/tests/late_mounts.rs, which CI expects to fail. It shows the shut successor's answer, with no live log beside it.
