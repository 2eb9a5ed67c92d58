# A chunk that returned after a decision stayed `not-found`

**Found by** the simulator (disaster 705505) and a review of the known issues.

**How it showed.** Holders returned after `--adopt` or `--reopen`, in that log or a later one, and only `salvage` could read their copies.

**Cause.** A decision voided every older mark, and the simulator's judge excused that.

**Fix.** [Late copies](../../decisions/late-copies.md). The judge now demands that every marked copy be read unless its ID has other bytes.

**Test.** `a_chunk_that_returns_after_a_decision_is_read_unless_its_id_has_other_bytes`, and the simulator's disasters.
