# A stop gave every second image to its witness

**How it showed.** Found by an independent test of the receiver. With ZeroMQ 4.3.2 or earlier, SIGTERM to a lone V1 receiver lost 149 of 400 images.

**Cause.** Those releases deal messages to a connection as soon as they accept it, and the tether is never read.

**Fix.** Only a detector that greets as ZMTP 3.1 gets a tether. See [the rule for connections](../../decisions/receiver-keeps-its-connections.md).

**Test.** `test_a_stop_opens_no_connection_to_which_an_older_zeromq_would_deal`.
