# Claims used up the log's reserve before the leader rationed it

**How it showed.** Six real servers on full disks retired 4,800 runs, and lost power. They then claimed their copies again. Within 140 ms of the election most voters had stopped, and listings failed until space was freed.

**Cause.** The leader rationed only on its followers' reports, which take up to half a second. A new leader had none, and assumed that there was room.

**Fix.** A new leader goes by its own room for two ticks. While the log is full, the leader also counts each batch against what its own disk had left for claims when last measured.

**What remains.** A disk that is filled within half a second, under a flood of claims, can still stop its voter. So can followers that have far less room than their leader.
A leader with no room pauses healing if most other voters are short of space too, although they might have enough for it.

**Test.** `a_new_leader_rations_the_log_before_it_has_heard_from_the_others` and `a_flood_of_claims_does_not_outrun_the_rationing`.
