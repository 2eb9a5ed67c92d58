# An eviction deleted a late server's last copies

Found by an independent test of the operator's tools.

**How it showed.** A server was declared lost, and the run was archived and evicted without its chunks. The server returned, and deleted them.

**Cause.** A server carried an eviction out by purging the whole run.

**Fix.** An eviction names the log in which it was compared. After `recover`, a server frees only copies that this log has marked, and counts the others as unexplained. It keeps unmarked copies that it finds on its disk too. Asking whether the server owes its report would not do: after a restart it owes none.

**Cost and limits.** `an_eviction_frees_only_the_copies_that_its_own_log_has_marked`, `an_unmarked_copy_that_was_on_the_disk_outlasts_an_eviction`, `a_server_that_returns_after_an_eviction_keeps_what_the_archive_may_lack`. Expected to fail: `a_chunk_that_returns_after_its_runs_eviction_is_read`

**Test.** After `recover`, each eviction reads the run's part of the index. A server cannot read the archive, so it also keeps copies that the archive has, until `discard`. The bytes survive, but nothing adds them to the archive, so those IDs stay `not-found`.
