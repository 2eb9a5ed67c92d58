# Offers and statuses exceeded a small MTU

## How it showed

Found by an independent test of the transport. With `mtu = 1280` on a network that passes no fragments, nearly all small chunks with long IDs ended as `busy`.

## Cause

`MAX_CONTROL_BYTES` assumed 1500.

## Fix

It follows from 1280, the least MTU. A limited key's certificate may still be up to 1,393 bytes, since keys that exist must go on working. One of over 1,173 needs fragments on such a network.

## Test

`an_offer_names_no_more_long_ids_than_fit_the_least_mtu` in crates/transfer/src/sender/payload.rs. The tests in crates/transfer/tests check every control packet against 1280.
