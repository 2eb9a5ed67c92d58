# The marked copies of returning disks were withheld

**Found** by an independent test of upgrades and recovery. Three disks that were declared lost came back, and 3 to 7 acknowledged chunks stayed `unavailable`.

**Cause.** A walk that began before the report's own claimed every copy as unmarked. The marked claims that followed did not count, since the log expected no report from those servers.

**Fix.** That walk waits for the report. A server that registers with a lost disk of an earlier log owes a report again.

**Test.** `a_lost_disk_that_returns_owes_a_report_and_its_marks_count`.
