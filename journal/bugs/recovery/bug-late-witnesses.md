# A restored log went on taking IDs although a server had shown that it went back

## How it showed

The five voters' whole folders were put back from a backup. `status` said `log-went-back` or `foreign-servers`, yet a put of other bytes under an acknowledged ID succeeded, and after `recover` the ID kept those.
It needed the one or two servers that knew better to have been added after the backup, or the backup to be from before a `recover`.

A follower of a restored log was told that it had caught up, or that its cursor was mistyped.

## Cause

One server's word closes the log only as its answer to a roll call ([bug 3](../consensus/bug-03-the-log-went-back.md)). A server that the log had never registered was not on the roll, and one that had followed
a successor hung up before it could answer. `Follow` did not look at the doubt.

## Fix

A server that the log has never registered has its say in the last roll call, like a fenced one. A successor's founding counts as an answer. `Follow` is refused while the log may lack commits, and the client asks again.

## Cost

After a power cut, followers wait for the roll call as writers do. A stolen key of a server that has yet to join can close such a log once, as that of any other server could. A stolen key that shows a false position
at another time now stops followers as well as listings. The log has one more command. Not measured.

## What remains

The log cannot wait for a server that it does not know, so it is open until that one attaches. That is the known issue of bug 3.

## Test

In the voter's `tests/history.rs`, each seen to fail without its fix: `one_server_that_was_added_after_the_backup_closes_the_log`,
`one_server_that_has_followed_a_successor_closes_the_log_from_before_the_recovery` and `a_restored_log_neither_ends_a_followers_feed_nor_calls_its_cursor_mistyped`.
