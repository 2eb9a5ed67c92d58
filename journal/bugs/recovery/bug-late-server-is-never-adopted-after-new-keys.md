# A server that missed `recover` and new keys never joined

**Found** by an independent test of upgrades and recovery. The server ran with no error, and its last copies stayed `not-found`. A further `recover` changed nothing.

**Cause.** A server leaves its log only on an admin's signature for the successor. That was made once, and new keys void it.

**Fix.** After new keys all voters sign for each other again, and the cluster file names them. A server now follows a successor in which most of those have signed, unless a dismissed admin founded it. One stolen key still orders nothing, but three founders' keys together now can. Where the file names too few present voters, the server's log says to run `recover`, which signs for the present log again. Signing in `keys create` was no option, since it runs while the cluster is down and cannot know the log.

**Test.** `a_late_server_is_adopted_after_new_keys`, `recover_signs_again_for_a_log_that_too_few_founders_vouch_for` and `most_founders_stand_in_for_an_admins_signature_that_new_keys_have_voided`.
