# `--adopt` deleted the last copies on a disk whose index was rebuilt

**Found by** an independent test of recovery.

**How it showed.** The chunk was `not-found`, and `salvage` found nothing.

**Cause.** A rebuilt index has no marks, and a decision released all unmarked copies.

**Fix.** [Late copies](../../decisions/late-copies.md). Neither a decision nor a filler frees them.

**Test.** `neither_a_decision_nor_a_filler_frees_an_unmarked_copy`, and the case of this name in `scripts/repro/recovery`.
