# The backlog of an outage went to the voters' machines, and cleared slowly

**How it showed.** In `a_large_backlog_clears_with_the_window_of_writes_and_feeds_itself_without`, the backlog took 4.8 to 7.5 s of the 9 s allowed on 12 seeds, and once 8.7 s. Any change of timing could tip the test.

**Cause.** The servers beside the voters are the first to hear that the log is back. Writers spare them only while the log is measured to be slow, and an outage leaves no measurement. So those five of 40 servers got
the first 1,200 copies. They then answered late, which drew repeated offers, hedges and a `Verify` for each chunk, and used up to 60% of the voters' processors for 3 s. The slow log made the other servers
say `busy`, which sent yet more writes to those five.

**Fix.** When a server beside a voter says `no-majority`, the log counts as slow for 2 s, or until measurements say otherwise. While it is slow, unicast does not turn to those servers if most of the others only wait for the log.
Either half alone gained nothing. Together, the backlog takes 3.6 to 4.2 s on those seeds, of which about 1 s is the election and reattaching.

**Cost.** After an outage a write may wait for the other servers although three beside the voters would take it, for 2 s at most. Nothing is spared if those are over a fifth of the cluster. No format changed. Real processes were not measured.

**Test.** `the_backlog_of_an_outage_keeps_away_from_the_voters_machine` in lab/sim/tests/overload.rs: 7.5 s without the fix.
