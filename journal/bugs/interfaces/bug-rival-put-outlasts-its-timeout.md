# A put of other bytes could take twice its timeout

Found by the outside check on a new seed, in three scenarios that stop the log. Puts with a timeout of 2 s took up to 4.1 s.

**Cause.** After `conflict`, a put locates the file, which may have the same bytes in other parts. If that was `unavailable`, it took the file for damaged and began to mend it, by locating it again with a new timeout.

**Fix.** `settle_or_mend` locates once, in the time that is left. Only an unreadable manifest or part leads to mending.

**Test.** `scripts/repro/interfaces/rival-put-outlasts-its-timeout`, which failed in 2 of 3 runs without the fix, and in none of 6 with it.
