# An eviction or a new group that was not firm held up all around it

**Found by** independent checks of clients' records.

**How it showed.** With half the servers off, a failed `evict` made its run and every wider listing `unavailable`. A failed founding kept workers from joining other groups.

**Cause.** An eviction was filed like a retirement, and a group under its run.

**Fix.** An eviction holds up only the freeing of copies, and a retry is sent to the archive. A group holds up only its own workers.

**Test.** `failed-evict-makes-a-run-unreadable` and `failed-founding-shuts-existing-groups` in `scripts/repro/recovery`.
