# A busy worker expelled another before its patience was over

**Found** by an independent test of groups. Beside a busy worker, one that had stopped lost its frame up to 5% before the end of its patience.

**Cause.** A worker measures a silence in answers of the log, and counts one that comes up to 50 ms early. A busy worker has so many that each one counted was that early.

**Fix.** A silence must have lasted both so many answers and so many seconds (crates/groups/src/member.rs).

**Cost.** A dead worker's frames can be dealt again a second later.

**Test.** `a_busy_worker_expels_nobody_early` in crates/groups/tests/model.rs
