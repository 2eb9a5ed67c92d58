# An overtaken `archive` took over an evicted run

Found by an independent test of the archive.

**How it showed.** A stalled `archive` woke after the run was evicted elsewhere, and moved it to a folder that lacked files.

**Cause.** It took its serial and its kind of order from the state at its end, and signed an eviction with no second reading.

**Fix.** The order follows from the state at its start, so the log drops it. A move verifies the whole archive just before its order.

**Cost and limits.** A move reads the new archive twice.

**Test.** `an_archive_that_wakes_after_an_eviction_does_not_take_the_run_over`
