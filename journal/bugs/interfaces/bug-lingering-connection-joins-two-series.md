# A lingering connection joined two series

**How it showed.** Found by an independent test of the receiver. A detector made its socket anew while a shared receiver was behind, and the old series 1 went into the new one.

**Cause.** A closed socket answers pings until its queue is sent, so it proved that it stood beside its successor.

**Fix.** Only a pong with nothing behind it is a proof. See [the rule for connections](../../decisions/receiver-keeps-its-connections.md).

**Test.** `scripts/repro/interfaces/lingering-connection-joins-two-series`, and `a_proof_is_asked_for_and_taken_only_when_the_sender_has_nothing_more`.
