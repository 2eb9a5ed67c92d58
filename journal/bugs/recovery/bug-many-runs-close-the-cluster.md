# With over 131,072 runs, a recovery made every ID doubtful

**Found by** an independent test of the limits.

**How it showed.** No new run took a write until the lost disk returned or an operator decided.

**Cause.** The doubtful roots are kept in memory, and were merged into wider ones beyond that count.

**Fix.** Version 2 keeps 2,097,152. That only moves the limit. Rows of the table would end it, but every answer about a prefix would then have to read them.

**Test.** `too_many_roots_are_merged_into_wider_ones`.
