# A scrub hung when the disk failed

**Found by** an independent test of the store.

**How it showed.** `scrub` waited for its whole timeout if a server's only disk failed meanwhile.

**Cause.** Requests were answered only at the end of a walk, and a broken server does not walk.

**Fix.** Such a server refuses them. The command goes on to the other servers, and names it at the end.

**Test.** `a_server_with_no_working_disk_refuses_to_scrub` in crates/server/src/core/tests/witness.rs.
