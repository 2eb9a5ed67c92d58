# A new server waited for ever for a live one's lock

**Found by** a review of the code.

**How it showed.** By reading. A server found its folder locked by an ended process that nobody reaped. If a live server then took the lock, it went on waiting, and did not say that the folder is in use.

**Cause.** It read the lock's holder once.

**Fix.** It reads the holder at each try.

**Test.** `the_wait_ends_when_a_live_process_takes_the_lock_from_one_that_is_never_reaped`.
