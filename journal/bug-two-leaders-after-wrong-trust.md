# After a wrong `--trust-disk`, the voters that returned reopened the log

## How it showed

Three voters were started on old folders with `--trust-disk`, and `status` said `log-went-back`, as it should. Then the other two were started. Clients that happened to ask those had writes acknowledged
and were told `not-found`, on the word of a table that no majority had. `recover` found every chunk in these runs.

## Cause

The old disks had forgotten a term, and elected a second leader for it. Raft names an entry by its term and index, so the two voters took that leader's entries for those that they had. They skipped the
very entries that closed the log, and applied the later ones to an open ledger.

## Fix

A voter whose log is in doubt adds its position to what it says about the log. An epoch's name is random, so a voter that has applied another entry at that index can tell, and drops the message.
It then has no leader, and confirms and commits nothing.

## Cost

The messages of a log in doubt are some 30 bytes longer. Others have not changed.

## What remains

Such a voter notices only once it has applied its entries up to that position, so it may answer a read in the moment of its return. It does not notice at all if no server knew of a lost commit, since
the log is then not in doubt. Neither was seen.

## Test

`voters_that_have_the_lost_commits_do_not_reopen_a_wrongly_trusted_log` in the voter's `tests/history.rs`, seen to fail without the fix. On real processes, four of five runs showed the bug, and none of six with the fix.
