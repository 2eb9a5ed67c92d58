# `--put-back --prefix` stored a manifest without its parts

**Found by** an independent test of recovery.

**How it showed.** It exited 0, and the file was listed but `unavailable` for ever.

**Cause.** The prefix was compared with each chunk's own ID, and a manifest was put like any chunk.

**Fix.** [Putting back](../../decisions/putting-back.md). A file is committed only after all its parts.

**Test.** `scripts/repro/recovery/salvage-breaks-large-files`.
