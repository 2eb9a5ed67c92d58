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

That was not enough. Such a voter noticed only once it had applied its entries up to that position, so it said `not-found` in the moment of its return. And if no server knew of a lost commit, the log was not in doubt,
and the voter denied chunks that the new leader had since committed. So the cause is now mended in the log itself:

- A voter that starts on an operator's word skips a random number of terms, up to 2^32. No term gets a second leader, so a term and an index name one entry again.
- A follower's answers name its last commit. A leader that lacks that entry tells it so, and the two hear each other no more. The side with the majority goes on, and replaces the others' seats.
- A read is ready only when the voter has applied an entry of the term of the leader that vouched for it.

The first fix was still needed if three voters are [resumed from snapshots](bug-resumed-voter.md) while two are off, since those three skip no terms. It was too weak there: a resumed leader names its epoch as it did before,
so the two saw no difference, stayed open and denied a chunk. A closed log now says so, with the position at which the sender first saw that, and a voter that is still open there drops the message.
What that left is mended by [a digest in each entry](bug-return-to-three-resumed-voters.md).

`--trust-disk` also let the log do without two silent servers, even on a folder that was plainly a copy. That folder now makes it wait for every server: see `scripts/repro/consensus/trusted-old-disks-deny-a-chunk`.

## What stays open

An untrue `resume`, or `--trust-disk` on a whole image. The cluster hears just what it does when that word is true, and no other word could end the wait.
Until a server that knows of the lost commits answers, their chunks are `not-found`. `scripts/repro/consensus/resumed-old-disks-deny-a-chunk` is expected to fail.

## Cost

The messages of a log in doubt are some 30 bytes longer, and a follower's answers have a term more. After `--trust-disk`, terms are large numbers, and a leader that was there must be elected again. Messages between voters have a new version.

## Test

In the voter's `tests/history.rs`, each seen to fail without its fix: `voters_that_have_the_lost_commits_do_not_reopen_a_wrongly_trusted_log`, `voters_that_have_the_lost_commits_deny_no_chunk_in_the_moment_of_their_return` and
`voters_that_have_commits_of_which_no_server_knows_deny_no_later_chunk_and_close_the_log`. On real processes, four of five runs showed the first bug, and none of six with the first fix. The other two were seen only in the voter's tests.
With the later fixes in place, all of `tests/history.rs` passes without the first, the dropping of messages from another history. It is `voters_that_have_the_lost_commits_do_not_reopen_the_log_of_three_resumed_ones` in `tests/resumed.rs` that needed it.

Reviewed independently: no leader took a sound follower for one with other commits in 6,000 runs of the log's simulation, but [one did in a case built by hand](bug-sound-follower-taken-for-diverged.md). Terms were [not yet skipped after a restore](bug-two-leaders-after-a-restore.md).
