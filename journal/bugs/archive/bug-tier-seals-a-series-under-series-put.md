# `tier` sealed a series while `series put` gathered its pipe

Found by an independent test of archives.

**How it showed.** The command exited 10, and discarded every frame.

**Cause.** It took its hold only with its writer, after the whole input was read.

**Fix.** It takes one before it opens the series.

**Test.** `scripts/repro/archive/tier-seals-a-series-under-series-put`
