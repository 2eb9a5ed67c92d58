# Bug 71: one slow receiver stalled writes for up to 17 s

**How it showed.** In collapse.toml with one of 48 links at a tenth of its rate, writers had nothing settled for 7.5 s while 47 servers
were idle (`scripts/repro/transport/slow-receiver-throttles-its-half`). Simulator seed 7011000 failed for the same reason.

**Cause.** A write that was narrowed to a half has no spare, so it leaves the half if a whole group would be quicker. That test compared our
*share* of the sound ports with the slow port's *whole capacity*. With many writers on each port it never fired.

**Fix.** A port under 0.2 ([at first 0.3](bug-widening-behind-full-uplinks.md)) of the best one's capacity in the half counts with our share of it, and is no measure for the pace of the others.

**Cost.** What was sent to the half is sent again. No format changed.

**Test.** `writes_leave_a_half_whose_shared_port_crawls` in lab/sim/tests/routing.rs: 23 violations without the fix.
Reviewed independently: after later changes its two cases passed without the fix too. Two with seed 3 were added, which have 22 and 30 violations without it.

Reviewed independently: the test kept its two cases and gained two, so it is stricter.
