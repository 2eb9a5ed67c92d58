# `drain` took one of the last three servers if a dead one was never drained

Found by an independent test of the core.

**How it showed.** One of four servers was dead and fenced. `drain` of a second succeeded, and every write then failed.

**Cause.** [The floor of three](bug-drain-leaves-too-few-servers.md) counted every server that was not draining.

**Fix.** It leaves out those that are down. A first fix left out only fenced ones, and so missed a server in its first `repair_after`.

**Cost.** Beside a dead server, a successor must be added before one of the last three is drained.

**Test.** `a_dead_server_is_not_one_of_the_three_that_must_stay` and `scripts/repro/placement/drain-beside-a-dead-server-stops-writes`.
