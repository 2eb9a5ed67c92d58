# Overload ended writes with `unavailable`

## How it showed

`scripts/repro/overload-says-unavailable`: with every server up and every disk slow, some puts with a timeout of 2 s exited 4.

## Cause

A write that had been admitted, and was waiting for the disks at its deadline, had heard no `busy`, and fell to the default error.

## Fix

At its deadline a write is `busy` if three keepers are answering, or if it is committed and waits for its holders. One that is still queued goes by the keepers of the oldest open write.

## Cost

None. A server that dies in the last moments of a write may now be reported as `busy`.

## Test

`a_write_is_busy_while_three_keepers_answer_and_unavailable_when_one_is_missing`.
