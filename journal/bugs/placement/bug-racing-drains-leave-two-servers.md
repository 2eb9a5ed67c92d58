# Two drains at once could leave two servers

Found by an independent attempt to break the fixes of `drain`.

**How it showed.** Two of four servers were drained at the same moment. Both commands succeeded, and every write failed until one was undone.

**Cause.** The command checked [the floor of three](bug-drain-leaves-too-few-servers.md) once, before it read the map whose version its order names.

**Fix.** It checks the members of each map that it orders against (`Client::drain_if`), and the log takes an order only at that version. The log's rule is unchanged, since it does not know who is up, and `recover` must carry over any drain.

**Test.** `scripts/repro/placement/racing-drains-leave-two-servers`.
