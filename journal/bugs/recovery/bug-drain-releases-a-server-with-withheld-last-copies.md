# `drain --wait` let a server go that had withheld last copies

**Found by** an independent test of the operator's tools.

**How it showed.** The command exited 0, and only that server had the chunks.

**Cause.** A withheld copy has no record, so nothing moves it, and the status did not name its server.

**Fix.** Such a server is unaccounted for, and the command exits 4.

**Test.** The case of this name in `scripts/repro/recovery`.
