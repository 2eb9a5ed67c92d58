# Wrong clocks at different times added up to deny a valid key

**Found** by an independent test of keys and quotas. Three voters had a wrong clock, one at a time. A running client was then `denied` until it restarted.

**Cause.** The client never forgot a voter that had called its key expired.

**Fix.** It forgets one as soon as that server sends it anything else.

**Test.** `a_clock_that_was_set_right_no_longer_counts`.
