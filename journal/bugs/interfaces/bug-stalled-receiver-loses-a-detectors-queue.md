# A stalled receiver lost its detector's queue

**How it showed.** The cluster was away and the spool full for a few seconds, and the sender had ZeroMQ's heartbeats on. It hung up, and about 860 of 6,500 images were lost, although it had room for all.

**Cause.** A heartbeat waits behind the messages that the receiver is not reading, so it got no answer.

**Fix.** ZMTP takes any traffic for a sign of life. A receiver that has not found its socket empty for 200 ms sends a pong unasked. That one rule covers a stall, a slow receiver and a long message.
A ping would do too, but it draws an answer that nobody reads.

**Cost.** If a sender closes its socket with bytes unsent while the receiver is behind, the pong draws a reset, which drops those bytes. A detector that closes drops its queue anyway.

**Test.** `scripts/repro/interfaces/stalled-receiver-loses-a-detectors-queue`, and the planted flaw `StalledReceiverIsSilent`.
