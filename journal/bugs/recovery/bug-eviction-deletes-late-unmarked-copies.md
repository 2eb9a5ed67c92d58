# A last copy with no mark was deleted after its run's eviction

**Found by** an independent test of [the rule for late copies](../../decisions/late-copies.md).

**How it showed.** A run was decided, archived and evicted without a chunk. The disk with its last copy returned with a rebuilt index, and the server freed it.

**Cause.** An eviction forgot the decisions within its run, and only a decision keeps an unmarked copy.

**Fix.** Only a retirement forgets them.

**Test.** The case of this name in `scripts/repro/recovery`.
