# A receiver hung up while only large packets were dropped

**How it showed.** Found by an independent test of the receiver. After 35 s it closed a live connection, and 500 of 600 images were lost.

**Cause.** An unanswered ping beside answered knocks was taken for a forwarder that has lost its detector.

**Fix.** Silence closes no connection. See [the rule for connections](../../decisions/receiver-keeps-its-connections.md).

**Test.** `scripts/repro/interfaces/receiver-hangs-up-while-jumbo-frames-are-dropped`, and the planted flaw `ReceiverHangsUp`.
