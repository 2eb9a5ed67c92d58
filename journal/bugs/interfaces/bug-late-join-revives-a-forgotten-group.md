# A late request to join revived a forgotten group

**Found** by an independent test of the core. A voter was paused with the first turn of a worker with `--new` in its socket. The worker asked another, worked and left, and its group was forgotten.
When the voter went on, that turn founded the group again, at the run's end. The next worker was dealt nothing, and exited 0.

**Cause.** Any first turn could found a group, however old it was.

**Fix.** The log counts the groups that it has forgotten, and a first turn founds one only if it names that count. Otherwise it is told the count, and a worker that is still there asks again.
The count begins with the first such turn in the log, so that upgraded voters agree on it.

**Cost.** Once any group has been forgotten, founding one takes a second entry in the log. The wire and the log have a new request, and the table has a new row.

**Test.** `a_late_copy_of_a_join_does_not_revive_a_forgotten_group` in crates/groups/tests/model.rs, and `a_table_keeps_the_count_of_forgotten_groups`.
