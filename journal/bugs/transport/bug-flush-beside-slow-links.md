# A writer settles nothing for 4 s while it flushes beside slow links (open)

**Found by** an independent test of 0.3.0, on the relay.

**How it showed.** 72 writers, each bound to 180 Mb/s, flush chunks of 4 MB to 24 servers. Three servers' links fall to a tenth for 11 s, and the leader pauses for 1.4 s. Two runs in three broke `majority-writes`. The simulator does not.

**Cause.** Not traced.

**Fix.** None has been tried, and the case has not been run since [the rule for overload](../../decisions/ingest-first.md) changed.

**Test.** None.

## A like case

Four writers with 100 chunks of 32 kB in flight each, on ports of 100 Mb/s, break `no-write-starves`: a first batch waits 10 s. That showed while overload was being mended, and the sender of 0.3.0 does it too. It has no test either.
