# `recover --adopt` passed over a returned server that was not up

Found by a test of archives that ran on a starved machine.

**How it showed.** `recover --adopt` exited 0. After the `discard` that the runbook then allows, a chunk that only the returned server had was `not-found`.

**Cause.** The command asked only the servers that one `status` called up. A server that runs is not, after a missed heartbeat or an election.

**Fix.** It also asks each server that keeps unexplained copies and is not declared lost (`crates/cli/src/recover/returned.rs`). If one does not answer, it puts back what the others have, names that server and exits 4.

**Test.** `adopting_does_not_succeed_without_a_server_that_keeps_returned_copies`.
