# A ping or a pong reset a sender that had finished

**How it showed.** Found by an independent test of the receiver. A sender ended while shared receivers were 0.5 s behind, and about 3,900 of 6,000 images were lost. A sender with heartbeats lost its last images in the same way.

**Cause.** A proof's ping, a heartbeat's answer and a sign of life were sent however much was still to be read.

**Fix.** A ping waits until the receiver keeps up. A pong reads ahead first. `--no-heartbeats` rules out signs of life. See [the rule for connections](../../decisions/receiver-keeps-its-connections.md), which says what is left.

**Test.** `scripts/repro/interfaces/shared-receivers-ping-resets-a-sender-that-closed`, and `test_a_sender_with_heartbeats_that_closes_ahead_of_its_receiver_loses_nothing`.
