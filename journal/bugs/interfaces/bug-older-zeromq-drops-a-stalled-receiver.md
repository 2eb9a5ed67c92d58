# An older ZeroMQ dropped a stalled receiver

**How it showed.** Found by an independent test of the receiver. A receiver stalled before the first heartbeat of ZeroMQ 4.3.2, which hung up and dropped about 980 of 5,300 images.

**Cause.** Signs of life needed ZMTP 3.1, but 4.2.0 to 4.3.2 have heartbeats and greet as 3.0.

**Fix.** A ping in the handshake finds those releases. See [the rule for connections](../../decisions/receiver-keeps-its-connections.md).

**Test.** `a_stall_of_ten_minutes_shows_life_to_each_sender_as_far_as_it_needs_and_bears_it`, and the simulation.
