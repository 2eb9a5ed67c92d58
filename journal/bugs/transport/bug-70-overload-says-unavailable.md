# Overload ended writes with `unavailable`

## How it showed

`scripts/repro/transport/overload-says-unavailable`: with every server up and every disk slow, some puts with a timeout of 2 s exited 4.

## Cause

A write that had been admitted, and was waiting for the disks at its deadline, had heard no `busy`, and fell to the default error.

## Fix

At its deadline a write is `busy` if three keepers are answering, or if it is committed and waits for its holders. One that is still queued goes by the keepers of the oldest open write.

## Cost

None. A server that dies in the last moments of a write may now be reported as `busy`.

## Test

`a_write_is_busy_while_three_keepers_answer_and_unavailable_when_one_is_missing`.

## A second cause

The outside check's `overload` still had 274 such puts. A pipelined write may spend nearly all of its time waiting for its turn in the client. If it was then among the last of its flood,
nothing was queued behind it and no keeper had had time to answer. Now a write is also `busy` if three servers that take writes have answered the client within 2 s, and none of those three has been silent throughout the call.
`a_write_that_gets_its_turn_too_late_to_hear_from_any_keeper_is_busy_if_three_servers_answer` fails without that.

## The opposite mistake

Once a client knew that only two servers answer, a write that it never offered was dropped from the queue as `busy`. Being dropped now means `busy` only if the queue waits for earlier writes.
`a_write_that_only_two_servers_answer_is_unavailable` in crates/client/tests/stalled_puts.rs fails without that.
