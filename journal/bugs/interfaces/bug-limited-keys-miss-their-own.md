# A limited key was not shown all its runs, quotas and groups

**How it showed.** Once `mx1` was evicted, `runs` printed nothing for a key of `mx1/p1`, though its chunks could be read. `groups` was `denied` to any key with a prefix.
So was `quota list` to a key with two, and its `status` never warned of a quota.

**Cause.** The log has no totals for a run within an evicted one, and the client took that for an empty run. A voter answers for one prefix at a time, and the client went through a key's prefixes only for listings of chunks and runs.

**Fix.** Such a run is counted from its archive's index. Quotas and groups are asked for under each prefix.

**Test.** `a_limited_key_sees_all_its_quotas_and_groups_and_its_runs_within_an_evicted_one`
