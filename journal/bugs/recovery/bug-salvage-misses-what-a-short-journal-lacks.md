# `salvage` missed what a shortened journal no longer named

**Found by** an independent test of the operator's tools.

**How it showed.** It exited 0 with 28 of 60 chunks, although the segments had all.

**Cause.** A journal that has lost its end looks whole. A server learns otherwise from the log, and `salvage` has none.

**Fix.** It always searches past each segment's known end, and saves what it finds as unmarked. That showed a second bug: a search in memory set the index's page back to 0, which underflowed whenever a journal had been read. A read-only disk with lost pages went that way too. The search costs one more read of each segment's unused end.

**Test.** `scripts/repro/recovery/salvage-misses-what-a-short-journal-lacks`.
