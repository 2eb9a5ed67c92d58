# `archive` took a symbolic link for a copy

Found by an independent test of recovery and archives.

**How it showed.** The destination had a link to the scratch file that was put. `archive` copied nothing, and `evict` freed the copies. The frame went with the scratch file.

**Cause.** Reading an object back followed links.

**Fix.** Verifying fails if a file is a link out of the archive's place. Reads of evicted runs still follow it. [Linked folders](bug-linked-folder-in-an-archive-is-refused.md) have their own rule.

**Test.** `scripts/repro/archive/archive-takes-a-link-for-a-copy`.
