# A server that is refused again and again is never fenced (open)

## How it showed

Found by an independent test of suspected bugs. A server whose registration is refused again and again is never fenced, so its copies are never rebuilt.

A server's disk is gone. Beneath its mount point, which is immutable (chattr +i), lies an older store, and the machine has kept no list of mounts. The log refuses it, it exits 4, and its supervisor starts it again after a second, as the unit does.

## Cause, by reading

`Notice::Admitted` counts as a sign of life whatever the answer (crates/voter/src/leader.rs), and so does a stream with no session (`servers_heard_within`, crates/voter/src/connections.rs).

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/refused-server-is-never-fenced` is expected to fail. CI leaves it out, since it takes about a minute, and needs chattr.
