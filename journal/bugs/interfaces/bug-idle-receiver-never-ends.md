# A receiver that was dealt no message never ended

**How it showed.** Found by an independent test of the receiver. Of four receivers with `--series 1` and a series of one image, one gave no verdict and ran on.

**Cause.** A receiver knew only the series of which it had had a message.

**Fix.** Receivers with `--series` announce their connections, as shared ones do. Each tells its verdicts, in hidden chunks, to the connections of its detector whose beginning it had outlived when the series came.

Counting the series that appear in the run was rejected: one of another detector or from an old spool would make a receiver leave before its own, and lose that. So was counting every published verdict,
since a slow receiver may publish a series from before the idle one connected.

**Cost.** Such a receiver lists the announcements ten times a second. If the run has had another, it takes its first message 0.4 s later, so that its peers know of it. One that they learn of too late,
as in an outage, still runs on, which loses nothing.

**Test.** `scripts/repro/interfaces/idle-receiver-never-ends`.
