# `recover` replaced a log that was only electing a leader

Found by running the end-to-end tests with a shim that stalls their threads now and then. A repeated `recover --yes` founded another successor, which had forgotten the servers that were declared lost, and exited 4. No chunk was lost.

**Cause.** It took one status with no leader for proof that the log was dead. In the logs of one failure, the leader had stepped down 0.35 s before.

**Fix.** While most voters of the log answer the census, it asks for up to 5 s until there is a leader.

**Cost.** If most voters run and cannot elect one, `recover` starts up to 7 s later. With `--force`, or a log that has lost commits, it does not wait.

**Test.** None that fails every time without the fix. With stalls of up to 1.4 s, `the_count_is_asked_for_once_three_servers_are_lost_however_many_are_left` failed in 3 runs of 6, and now in none of 24.
