# A network device that was made anew never heard multicast again

## How it showed

`scripts/repro/network/device-made-anew`: a minute after a server's device was deleted and made again, with the same name and address, `doctor` still failed for it, and the server had logged nothing.

## Cause

The kernel ties a membership, and a socket's sending device, to the device's index. Both were set once and then believed.

## Fix

Once a second a node chooses its sending device again, and tries to join a group that it holds. The kernel refuses that if the membership is on the present device. On any other answer the node
closes its group sockets, joins again and logs it. A client with no groups does this only when it is awake anyway, before it sends.

A device that goes and returns under its old index between two checks is not noticed. The kernel does not reuse an index unless it is asked to, or a device returns from another namespace.

## Cost

About ten system calls a second. Not measured.

## Test

`multicast_goes_on_through_a_device_that_is_made_anew` in `crates/net/tests/driver/multicast.rs`, with and without `interface`. It needs root, and is skipped without.
