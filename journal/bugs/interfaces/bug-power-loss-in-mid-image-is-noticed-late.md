# A detector that lost power in mid-image was noticed late

**How it showed.** Found by an independent test of the receiver. It had no receiver for 52 s after its return.

**Cause.** Signs of life went into the void, so TCP backed off and sent no probes. The receiver then waited out the backoff.

**Fix.** It opens a second connection after five answered knocks, which takes 6 s. See [the rule for connections](../../decisions/receiver-keeps-its-connections.md).

**Test.** `test_a_silent_connection_is_still_read_beside_a_second_one`, and the simulation.
