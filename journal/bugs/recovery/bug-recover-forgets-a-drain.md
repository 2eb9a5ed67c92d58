# `recover --force` forgot a drain

## How it showed

A drain was ordered after `recover --force` had asked the servers for their maps. The successor used the server as if it had never been drained.

## Cause

The successor's map was the one from before the command asked for confirmation.

## Fix

The command asks the founder for its map again just before it switches. A drain that is ordered in the moment between those two messages can still be forgotten; `status` then shows the server as `up`.

## Cost

One more request.

## Test

`a_drain_that_is_ordered_while_recover_asks_for_confirmation_is_not_forgotten`.
