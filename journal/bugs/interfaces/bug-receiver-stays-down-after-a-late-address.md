# A receiver stayed down if its address came late

Found by an independent test of the operator's tools.

## How it showed

With `--metrics` on an address that came 3 s after the boot, it exited 2, and its unit did not restart it.

## Cause

Every failure to listen was bad input.

## Fix

An address that the machine lacks gives exit 4, for the receiver, `s3`, `tier` and `status --listen`.

## Cost

A mistyped address is tried each second.

## Test

`test_an_address_that_has_yet_to_come_is_no_bad_input` in python/tests/test_receiver_host.py.
