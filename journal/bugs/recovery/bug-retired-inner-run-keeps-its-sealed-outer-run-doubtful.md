# Retiring a doubtful inner run left the sealed run around it doubtful

**Found by** an independent test of recovery.

**How it showed.** Every disk was back, and the outer run could still not be listed.

**Cause.** The count was lowered only by the inner chunks that the log knew.

**Fix.** [Late copies](../../decisions/late-copies.md). The retirement voids the count.

**Test.** `retiring_a_doubtful_inner_run_leaves_the_outer_one_to_the_missing_disks`.
