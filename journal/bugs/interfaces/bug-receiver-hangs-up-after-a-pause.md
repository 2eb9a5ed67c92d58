# A receiver hung up after its machine was paused

**How it showed.** Found by an independent test of the receiver. After a pause of 56 s it closed a live connection, and 499 of 600 images were lost.

**Cause.** It counted the detector's backoff from the time of its last read, and those bytes had come before the pause.

**Fix.** Silence closes no connection. See [the rule for connections](../../decisions/receiver-keeps-its-connections.md). A stop without pings made the same mistake, and now counts time in which the receiver did not run as a cut.

**Test.** The simulation's pauses, and `a_stop_after_a_paused_machine_waits_until_the_detector_has_sent_again`.
