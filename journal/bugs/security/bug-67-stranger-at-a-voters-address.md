# Another cluster at a founder's address turned `no-majority` into `denied`

## How it showed

`scripts/repro/security/stranger-at-a-voters-address`: with no voter in reach, puts with a good key exited 9, which callers do not retry.
After a first fix, they still did if only the stranger answered, and so did `scrub` and `recover` whoever answered.
The other way round, a call with a wrong key and a timeout of a second said `no-majority` or `unavailable`, although every voter had refused it.

## Cause

One refused handshake at any voter's address counted as the cluster's word on the key. And refusals were looked at only once the majority counted as lost.

## Fix

A client says `denied` only while no node at all has accepted its key, and most voters' addresses refuse it. It does so at a call's timeout at the latest.
A refusal from one server that it asks directly is `unavailable` as soon as any node has accepted the key.

That left `no-majority` for a wrong key while most voters were down, and for a running client whose cluster got new keys. But an authority is named after its cluster, so a handshake tells a stranger from this cluster with other keys.
One such voter now makes it `denied` if nobody has accepted the key, and most voters do in any case.

## Cost

While keys are being replaced, a client with a new key is `denied` if all that it reaches still have the old ones.

## Test

`a_stranger_at_a_voters_address_does_not_make_a_key_denied_that_another_node_has_accepted`, `a_key_that_most_voters_refuse_is_denied_however_short_the_timeout`, `a_running_client_is_denied_once_most_voters_have_new_keys`, `scripts/repro/security/stranger-at-a-voters-address` and `scripts/repro/security/wrong-key-is-told-no-majority`.
