# `recover` waited without saying for what

**Found by** simulated disasters, and a run on 600 servers.

**How it showed.** With two logs of one count it said only "no leader" or "Waiting for server:4", or nothing for 43 s. It also said that a running server whose key was revoked had stopped.

**Cause.** The wait for a leader printed nothing, servers of another log were awaited like slow ones, and "not up" was worded as "stopped".

**Fix.** Each wait names its servers every 5 s. Servers that follow another log end the wait, and the command then asks for `--force`, as it does with no leader. A server is said to have stopped only if its machine refuses the connection.

**Test.** `unmounted-disk-on-a-stopped-server` has the server that did stop. None asserts the other words. The simulated disasters run the same code.
