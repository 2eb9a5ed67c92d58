# Former voters that are restored from a backup open a second log (open)

## How it showed

Found by an independent test of the operator's tools. Former voters that are put back from a backup open a second log beside the real one, with every server running and in reach.

Five founders are backed up with `cp -a`. Five servers are added, and listed in the admin's cluster file only, as the runbook allows. The founders are drained for maintenance and put back in use, so the seats have moved. Their folders are then put back.

## Cause, by reading

The roll call of copied folders awaits only servers that the old table or the voters' own files list, or that connect (crates/voter/src/node/history.rs). The real leader never calls on a member that has no seat, and the restored servers attach to their own voters, so the logs never meet. A new client starts at the founders, and finds a leader there.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/restored-former-voters-revive-the-old-log` is expected to fail. CI leaves it out, since it takes over a minute.
