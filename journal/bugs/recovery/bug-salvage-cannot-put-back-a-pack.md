# `salvage` could not put back a pack in the middle of a chain

**Found by** an independent test of recovery.

**How it showed.** `--put-back` said `conflict`, and the acknowledged frames stayed missing.

**Cause.** `--reopen` must come first, and gives the pack's name to an empty chunk. `--put-back` knew only names.

**Fix.** [Putting back](../../decisions/putting-back.md). The frames go through a writer.

**Test.** `scripts/repro/recovery/salvage-cannot-put-back-a-pack`.
