# `tier` sealed a folder while `put` was storing it

Found by reading, in an independent test of the operator's tools.

**How it showed.** If its source stalled for longer than `archive_after_s`, the run was sealed, and the rest of the folder was refused.

**Cause.** Only a file that was being sent took a hold.

**Fix.** `put` holds each folder that has one of its files, until it ends.

**Test.** `scripts/repro/archive/tier-seals-a-folder-under-put`
