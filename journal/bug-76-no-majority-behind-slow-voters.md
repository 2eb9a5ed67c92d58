# Bug 76: a majority behind slow links is called `no-majority` (open)

**How it showed.** With 32 or 64 writers and voters' links of 2 Mb/s, thousands of writes are told `no-majority` although nobody is cut off. The outside check's `slow-voters` shows it on real processes.

**Cause.** Offers share the voters' priority class and are bounded only for each writer, so proofs of a majority come over 1.1 s late, and then count as none.

**Fix.** Not tried yet. The leads are a class of their own for the voters' streams, or that of [bug 77](bug-77-starved-host-says-no-majority.md).

**Test.** `scripts/repro/no-majority-behind-slow-voters`, which CI expects to fail.
