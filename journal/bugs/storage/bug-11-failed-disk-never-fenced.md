# A server whose disk had failed was not fenced

## How it showed

Against a scripted voter whose status changed every 20 s, the server still showed life 1,183 s after its last disk had failed.

## Cause

Such a server stops polling its attachment, so that it is fenced. But the attachment answered `StatusChanged` with a ping from its event handler, and a voter takes any message for a sign of life.
A reader that asked for a missing copy had the same effect, since the server then asks its voter about the chunk.

## Fix

That ping is sent by the next poll, and a broken server does not ask about missing copies.

## Cost

None. The poll follows the event in the same turn.

## Test

`a_server_whose_disk_has_failed_stays_silent_while_the_logs_status_changes` and `readers_do_not_keep_a_server_whose_disk_has_failed_from_being_fenced`.
