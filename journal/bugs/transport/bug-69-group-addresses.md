# Group addresses could run out of the multicast range

## How it showed

From 239.255.0.0, group 16,384 got 240.0.0.0. Every drain and every new server takes new group IDs, so a cluster gets there in time.

## Cause

The groups take a /14, but any first address was accepted.

## Fix

Addresses past the end of the range wrap round to 239.252.0.0. Refusing such a file would have stopped clusters that were founded with it. No address that worked before has changed.

## Cost

None. Routers of such a cluster must pass all of 239.252.0.0/14.

## Test

`a_file_that_passes_gives_every_group_a_multicast_address`.

Reviewed independently: the test fails without the fix.
