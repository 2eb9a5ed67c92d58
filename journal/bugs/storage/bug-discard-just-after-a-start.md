# `discard` said `unavailable` just after a server's start, even to a key that may never use it

**How it showed.** `a_copy_that_the_log_has_lost_is_kept_and_reported_until_it_is_discarded` failed in about one run of three on a busy machine: a writer's key got `unavailable`, and not `denied`.

**Cause.** A server discards nothing until it has registered and, after a recovery, reported its copies. It checked that before it checked the key. The command took the refusal as final, so an admin's failed too.

**Fix.** The server checks the key first. The command asks again for up to 10 s.

**Cost.** `discard` of a server that is off fails after 10 s, and not at once.

**Test.** `a_server_that_is_not_ready_to_discard_still_denies_a_key_that_may_not` and `discard_waits_for_a_server_that_is_starting`.
