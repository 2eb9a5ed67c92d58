# A drain beside three dead voters stopped the log

**Found by** an independent test of the log.

**How it showed.** Three of seven voters were dead, and draining a fourth took the cluster below 40 servers. All writes then ended as `busy`.

**Cause.** The leader proposed to remove the living seat. That needed four of six, and the log cannot grow while a change is open.

**Fix.** A voter is removed only if those who have caught up are a majority of the rest.

**Cost and limits.** Such a drain waits until a dead voter returns or loses its seat.

**Test.** `a_living_voter_keeps_its_seat_while_the_others_would_have_no_majority` in crates/voter/src/tests/seats.rs.
