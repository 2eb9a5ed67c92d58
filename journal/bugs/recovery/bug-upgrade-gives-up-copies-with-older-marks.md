# After an upgrade, `recover` denied chunks with older marks

**Found by** an independent test of upgrades.

**How it showed.** An earlier recovery had met three full disks. After the upgrade, a `recover` with every disk called 23,000 of 25,000 chunks `not-found`, and their IDs took other bytes.

**Cause.** The full disks had kept their old marks, and the first catalogue counted as a decision that voided them.

**Fix.** [Late copies](../../decisions/late-copies.md).

**Test.** `an_old_mark_counts_in_a_second_report_and_its_id_is_doubtful_until_then`, and `scripts/repro/recovery/old-marks-are-given-up`.
