# A cut that comes while the voters are slow can be called `busy` for 1.7 s (open, no fix keeps both promises)

**How it shows.** Three or five voters' links fall to 0.6 Mb/s under 24 writers, and a second or two later three voters are cut off. On real processes, 20 of 2,286 writes that began in the minority ended as `busy`, where `no-majority` is promised.
It needs proofs that were already over half a second late. Writes that begin 1.7 s after the cut, retries too, say `no-majority`. No write is accepted. The fix for [bug 76](bug-76-no-majority-behind-slow-voters.md) brought this in.

In run 33 of [the outside check](../../runs/outside-check-runs.md) the same answer came with no slow link, on full cores: 2 of 4,540 writes in a minority, each after 1.7 s. Two servers on their side were restarted 0.3 to 0.9 s after the cut.
The times fit a ping that waited 0.6 s for one of them, and was taken for a growing queue. That was not confirmed.
`a_minority_serves_but_decides_nothing_on_the_relay` once failed with that answer, while its threads were stalled for up to 0.9 s.

**Why no fix keeps both promises.** Take two runs in which the voters' answers take 2 s or more to reach a writer. In one, the voters are cut off from each other just before a write begins, and in the other they never are.
For the next 2 s the writer gets only answers that left before that moment, so it sees the same in both, and answers the same. The first run must say `no-majority` by then, and the second must not.
A writer can thus only choose which to get wrong, or answer late. So the message of `busy` says that a slow link may just have been cut.

**Tried and dropped.** Saying `busy` only if the newest proof is dated after the write began. That mends this bug, and `scripts/repro/consensus/no-majority-behind-slow-voters` still passes. But it brings bug 76 back once the links fall to 0.5 Mb/s:
3 of 4 seeds then told 23 to 385 writes `no-majority` with nobody cut off, against none now. That takes one fault and lasts as long as it does, while this takes two and lasts 1.7 s.
Waiting for a newer proof would only move the breach, since a minority would then answer after more than 2 s.

**Test.** `a_write_that_begins_just_after_slow_voters_are_cut_off_is_told_no_majority`, which CI expects to fail. `a_write_in_a_slow_minority_ends_in_time_and_is_never_busy_two_seconds_after_the_cut` bounds it.
