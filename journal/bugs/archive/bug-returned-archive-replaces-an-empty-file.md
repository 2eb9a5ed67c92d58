# A returned archive gave an empty file its former bytes

Found by an independent test of the [fix for returned archives](bug-returned-archive-mixes-two-series.md).

Only servers that were declared lost knew of an eviction, and one of its IDs was written again as an empty file. Once they had returned, `archive` and `evict` gave it its former bytes.

**Cause.** `only_copies.rs` took every record of size 0 for a withheld ID, which an archive may settle.

**Fix.** It asks `is_undecided`, which also compares the digest.

**Test.** `scripts/repro/returned-archive-replaces-an-empty-file`, which failed without the fix.

**How it ended.** An eviction is now on most servers before it counts, so no archive returns with a server. `scripts/repro/recovery/returning-servers-eviction-is-void` has replaced that script.
