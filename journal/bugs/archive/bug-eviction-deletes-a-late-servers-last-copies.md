# An eviction deleted a late server's last copies

Found by an independent test of the operator's tools.

**How it showed.** A server was declared lost, and the run was archived and evicted without its chunks. The server returned, and deleted them.

**Cause.** A server carried an eviction out by purging the whole run.

**Fix.** An eviction names the log in which it was compared. After `recover`, a server frees only copies that this log has marked, and counts the others as unexplained. It keeps unmarked copies that it finds on its disk too. Asking whether the server owes its report would not do: after a restart it owes none.

That kept the bytes, but their IDs stayed `not-found`. So a client that finds no such ID in the archive now asks the servers that keep unexplained copies, and reads from them.
And `recover --adopt` gives the run a new archive that has those chunks.

**Cost and limits.** After `recover`, each eviction reads the run's part of the index, and each `not-found` of an evicted run takes one more request. It is `unavailable` while a server with unexplained copies is silent.
Listings lack the returned chunks until `--adopt`, which writes the run's archive anew, in packs. A server cannot read the archive, so it keeps its copies until `discard`.

**Test.** `an_eviction_frees_only_the_copies_that_its_own_log_has_marked`, `an_unmarked_copy_that_was_on_the_disk_outlasts_an_eviction`, `a_server_that_returns_after_an_eviction_keeps_what_the_archive_may_lack` and `a_chunk_that_returns_after_its_runs_eviction_is_read`.

**How it ended.** Now [no name is freed unasked](../../decisions/doubtful-runs.md), so a run is not evicted while a missing disk may have more of it, unless an operator has given that up. Servers still keep marked copies from before the eviction's log, for `salvage`. Clients no longer look for them, and unmarked ones are freed. `given-up-chunk-returns` tests it.
