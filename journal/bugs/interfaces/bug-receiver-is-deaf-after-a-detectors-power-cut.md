# The receiver never found a detector that had lost power

Found by an independent test of the receiver.

## How it showed

After the detector's reset the receiver took nothing, logged nothing, and reported that it was connected.

## Cause

The bundled libzmq was built without keepalives. Its options succeeded and did nothing.

## Fix

The receiver has its own socket, and [reads ZMTP itself](../../decisions/detector-receiver.md#which-zeromq). TCP probes each second, which draws the reset of a detector that is back.

A usual keepalive would also end a connection whose network is only cut, and the detector would drop its queue. So the probes never give up, and 5 s without an answer only set `connected` to 0.
If a firewall swallows the reset, the receiver learns it by knocking: half a TCP handshake, which the detector's program never sees. A whole second connection would be dealt messages.

## Cost

Only `tcp://` addresses and ZeroMQ 4 or later are supported. Each message's buffer is zeroed before it is filled. Goodput was not measured again.

## Test

`test_it_connects_again_after_the_detector_has_lost_power` and `test_a_cut_link_is_reported_and_its_connection_is_kept` in python/tests/test_receiver_host.py.
