# After `recover`, a group of new chunks is dealt the old ones (partly open)

**Found** by an independent test of the fixes for recovery. A group was founded with `--new`. After a `recover` that kept the table, a worker with `--new` got the run's earlier frames.

**Cause.** [Every group starts over](bug-recover-revives-a-forgotten-group.md), and none remembered where it had begun.

**Fix.** A group's row ends with its start, unless that is 0, so earlier rows load unchanged. A successor goes on from that start if the first worker to join asks for `--new`.
It cannot always do so: the table may be from before the group was forgotten and founded again for the whole run, which would then miss frames.

A worker that runs through the recovery names the start that it knew, which counts if the table has the same.

**Tests.** `a_successor_goes_on_from_its_start_only_for_a_worker_that_knew_the_same_one`, `a_successor_passes_over_what_its_group_did_if_the_first_worker_wants_only_new_commits` and `a_row_without_a_start_loads_and_is_saved_unchanged`.

**Still open.** If the first worker is a new one without `--new`, the whole run is dealt, marked `redelivered`. So it is for a group that an earlier release founded, or whose chunks an eviction may have brought back.
