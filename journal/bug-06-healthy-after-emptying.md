# `status` said `healthy` for a server that had just been emptied

## How it showed

A script that stops, empties and starts one server after another, and waits for `healthy` in between, lost chunks (`healthy-after-a-folder-is-emptied`).

## Cause

`up` meant that the log had an open session, and that some process of that name had been heard lately. That held for a second after a stop, and again for a new process whose disks the log had not seen.

## Fix

A server names its session to its voter, which passes it on, and it is up only in the session that the log has open. A voter reports a closed stream at once, and the leader forgets what a lost voter reported.

## Cost

One more small message from each voter on each tick. Not measured. Streams have new messages.

## Test

`a_server_is_up_only_as_the_process_that_the_log_has_registered`.
