# Former voters that are restored from a backup open a second log

## How it showed

Found by an independent test of the operator's tools. Former voters that are put back from a backup open a second log beside the real one, with every server running and in reach.

Five founders are backed up with `cp -a`. Five servers are added, and listed in the admin's cluster file only, as the runbook allows. The founders are drained for maintenance and put back in use, so the seats have moved. Their folders are then put back.

## Cause

The roll call of copied folders awaits only servers that the old table or the voters' own files list, or that connect (crates/voter/src/node/history.rs). The real leader never calls on a member that has no seat, and the restored servers attach to their own voters, so the logs never meet. A new client starts at the founders, and finds a leader there.

## Fix

Once a second, the leader sends its map to each silent server that has voted and has no seat. A server takes a map that comes unasked from a voter of its own log, if it has a later seat.
It then sets its old voter's folder aside, and joins the real log. Voters of which three are copies or empty listen for 2 s before they elect, so the old log does not open meanwhile.

## Cost

A start on three copied folders takes 2 s longer. The leader dials each silent former voter once a second.

## What remains

The old log still opens if the real leader does not reach those servers in time, and no server of the old table or cluster files knows of later commits. Whole images of disks get no 2 s.
To the restored servers that is a cluster whose folders were all moved, as to new disks. A wait for `resume` would cover copied folders, but would keep every moved or unpacked cluster from opening by itself, and was not built.

## Test

`scripts/repro/consensus/restored-former-voters-revive-the-old-log`, which runs in CI. For what remains, `restored_former_voters_deny_nothing_while_the_real_leader_is_out_of_reach` is expected to fail.
