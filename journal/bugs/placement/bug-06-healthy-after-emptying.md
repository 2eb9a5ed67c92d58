# `status` said `healthy` for a server that had just been emptied

## How it showed

A script that stops, empties and starts one server after another, and waits for `healthy` in between, lost chunks (`healthy-after-a-folder-is-emptied`).

## Cause

`up` meant that the log had an open session, and that some process of that name had been heard lately. That held for a second after a stop, and again for a new process whose disks the log had not seen.

## Fix

A server names its session to its voter, which passes it on, and it is up only in the session that the log has open. A voter reports a closed stream at once, and the leader forgets what a lost voter reported.

A machine that loses power closes no stream, so the leader's word is always a little old. Before the command says `healthy`, it therefore asks each server for its session itself.

## Cost

One more small message from each voter on each tick. A `status` that is healthy sends a datagram to each server, and waits up to 2 s for a silent one. Not measured.
Streams have new messages, and datagrams are of version 5.

## Test

`a_server_is_up_only_as_the_process_that_the_log_has_registered` and `status_is_not_healthy_the_moment_after_a_server_falls_silent`.
