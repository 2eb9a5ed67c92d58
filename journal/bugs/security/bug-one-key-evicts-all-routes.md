# One key could evict every other client's route through NAT

**Found by** a review of the chains, by reading.

## How it showed

A key that echoed its token for 65,536 aliases pushed all other routes out of a server. Their clients had to prove themselves again.

## Cause

The routes of all keys shared one bound.

## Fix

Each key has a bound of its own. If all together are too many, the key that has most loses its own. The token is still not bound to its alias, since a client gets it before it has one.

## Test

`a_key_with_many_aliases_pushes_out_only_its_own_routes`.
