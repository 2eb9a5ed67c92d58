# After `recover`, a group of new chunks was dealt the old ones

**Found** by an independent test of the fixes for recovery. A group was founded with `--new`. After a `recover` that kept the table, a worker with `--new` got the run's earlier frames.

**Cause.** [Every group starts over](bug-recover-revives-a-forgotten-group.md), and none remembered where it had begun.

**Fix.** A group's row ends with its start, unless that is 0, so earlier rows load unchanged. A successor goes on from that start if the first worker to join asks for `--new`.
It cannot always do so: the table may be from before the group was forgotten and founded again for the whole run, which would then miss frames.

A worker that runs through the recovery names the start that it knew, which counts if the table has the same.

**The second fix.** A group's start and its forgetting are entries of [the catalogue](../../decisions/catalogue.md), so a successor goes on from the start whatever the first worker asks for.
With no table the order of commits is lost, and nothing tells the frames before the start from those after it. All are then dealt, marked `redelivered`.

**Tests.** `scripts/repro/recovery/new-group-is-dealt-old-frames-after-recover`, `a_successor_passes_over_what_its_group_did_whatever_the_first_worker_wants` and `a_row_without_a_start_loads_and_is_saved_unchanged`.
