# `keys revoke` succeeded among former voters

**Found** by an independent test of keys and quotas. Three founders had lost their seats, and a cut left the operator with just those. The command exited 0, and the key went on writing beside the majority.

**Cause.** With no status, it counted the cluster file's `voters`. It also believed the seats of a lone voter, which may be old.

**Fix.** It takes the seats only from a leader, after a read that a majority has confirmed. Failing that, every server that the cluster file or a listed server's map names must have the order. So with no leader and any server silent, it now waits for its timeout and exits 5. `quota set` and dismissals share the check.

**Test.** `a_revocation_among_founders_that_have_lost_their_seats_is_no_success`. `a_revocation_that_every_server_has_needs_no_log` guards what still works.
