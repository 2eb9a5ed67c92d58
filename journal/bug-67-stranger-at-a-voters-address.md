# Another cluster at a founder's address turned `no-majority` into `denied`

## How it showed

`scripts/repro/stranger-at-a-voters-address`: with no voter in reach, puts with a good key exited 9, which callers do not retry.

## Cause

One refused handshake at any voter's address counted as the cluster's word on the key.

## Fix

A client says `denied` only while no node at all has accepted its key.

## Cost

A running client whose cluster is given new keys now says `no-majority`, and `denied` only once it is restarted. A client that reaches the stranger and nobody else cannot tell, and still says `denied`.

## Test

`a_stranger_at_a_voters_address_does_not_make_a_key_denied_that_another_node_has_accepted`.
