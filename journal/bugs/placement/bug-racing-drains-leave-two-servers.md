# Two drains at once can leave two servers (open)

Found by an independent attempt to break the fixes of `drain`.

**How it showed.** Two of four servers are drained at the same moment. Both commands succeed, and every write fails until one is undone.

**Cause.** The command checks [the floor of three](bug-drain-leaves-too-few-servers.md) once, before it reads the map whose version its order names.

**Fix.** Open. No fix has been tried. The check could be made anew for each version that `Client::drain` orders against.

**Test.** `scripts/repro/racing-drains-leave-two-servers` is expected to fail.
