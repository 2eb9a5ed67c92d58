# `recover --force` forgot a drain

## How it showed

A drain was ordered after `recover --force` had asked the servers for their maps. The successor used the server as if it had never been drained.

## Cause

The successor's map was the one from before the command asked for confirmation.

## Fix

The command asks the founder for its map again just before it switches.

That left a drain that was ordered between those two messages, or that only one server knew of. So each server also keeps the drains of the map that it has left, and the command asks for them after the switch.
It orders those again that the two newest maps have. One that a single server has may be a lie, so it is only named.

## Cost

One more request to each server.

## Test

`a_drain_that_is_ordered_while_recover_asks_for_confirmation_is_not_forgotten` and `a_drain_that_only_one_survivor_knows_of_is_named`.
