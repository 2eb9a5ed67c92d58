# A disk that returned in `more_data` ended the doubt before it was read

**Found by** an independent test of recovery.

**How it showed.** Its chunks were `not-found` while it reported, and took other bytes.

**Cause.** The catalogue took the disk off the missing ones by its name, and a report was demanded only by its number.

**Fix.** The listing that takes a disk off the missing ones demands the report. The voter tells a server that it owes one, so the two cannot disagree.

**Test.** `a_disk_that_returns_under_another_number_ends_the_doubt_only_by_its_report`, and the case of this name in `scripts/repro/recovery`.
