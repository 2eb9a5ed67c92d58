# A server that is refused again and again is never fenced

## How it showed

Found by an independent test of suspected bugs. A server whose registration is refused again and again is never fenced, so its copies are never rebuilt.

A server's disk is gone. Beneath its mount point, which is immutable (chattr +i), lies an older store, and the machine has kept no list of mounts. The log refuses it, it exits 4, and its supervisor starts it again after a second, as the unit does.

## Cause

`Notice::Admitted` counts as a sign of life whatever the answer (crates/voter/src/leader.rs), and so does a stream with no session (`servers_heard_within`, crates/voter/src/connections.rs).

## Fix

Only a process that the log has admitted puts off a fence: one that shows a session, or has just been given one.

## Cost

A server that runs for `repair_after` without a session is fenced. Its registration ends that, as for any other.

## Test

`a_server_that_keeps_attaching_and_never_gets_a_session_is_fenced`, and `scripts/repro/placement/refused-server-is-never-fenced`.
