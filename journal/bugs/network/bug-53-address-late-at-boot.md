# A server that started before its address existed was never started again

## How it showed

Servers that booted before their switch exited with 2, and stayed down after the addresses had come (`address-late-at-boot`).

## Cause

A missing address or network device counted as a mistake in the configuration, after which the unit does not restart a server.

## Fix

A server exits with 4 for those two, and the unit tries again each second.

## Cost

A server with a mistyped address now also tries for ever, and logs why each time.

## Test

`a_server_that_has_no_address_yet_is_started_again`.

Reviewed independently: the test fails without the fix.
