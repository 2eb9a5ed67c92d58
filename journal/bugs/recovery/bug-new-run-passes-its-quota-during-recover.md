# A new run passed its quota during `recover`

**Found** by an independent test of upgrades and recovery. A beamline with a full quota of 15 MB ended with up to 26 MB.

**Cause.** The quota was checked against totals that lacked the copies not yet reported.

**Fix.** A shut successor takes an ID only if the whole run of each quota around it is open. So a beamline with a quota and old data waits for the end of the recovery, unless its quota is removed.

**Test.** `a_new_run_waits_while_the_use_of_a_quota_around_it_is_unknown`.
