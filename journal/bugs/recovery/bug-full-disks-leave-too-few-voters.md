# `recover` waited while fewer than four servers had room for a voter

## How it showed

On real processes, with three of six servers on a tmpfs that had no free byte, and every voter's folder lost. All six reported, but `recover` said `3 voters so far` until it was stopped, and the log stayed shut.
The laboratory's `disk_full` had not shown this, since its scenarios leave six servers with room. Nothing was lost, and `recover` ended once there was room.

## Cause

A successor opens only with four voters, so that no one or two servers that are cut off are a majority, and it survives two old disks. A smaller cluster may open with fewer, but a full server counts as one that could vote.
It was offered a seat in turn with the others, and could not make its folder.

## Fix

Both guarantees come from a majority of three, and not from the fourth voter. So once every report is in, a learner that has failed to take its seat is promoted all the same, unless another server with room is still untried.
The log opens as one of four voters with one down. Every commit is on all three others.
`recover` then still waited for a fifth voter. Once the log is open, it now waits for no full server.

A server that gets room becomes a fifth voter. If that is the server with the idle vote, it is given a new seat, as one that has lost its folder is. If it fails to take it, it [gets the idle vote back](../consensus/bug-fourth-vote-is-not-given-back.md).

## What stays open

**With room on only one or two servers, no safe fix is possible.** A commit would be on two disks at most. If both come back old, or those two are cut off and declared lost, nothing shows the others that it was made.
Room that is set aside beforehand would have to hold a table of any size on every server, and a disk that is new or was emptied has none. `status` says to make room.

## Cost

Until a fourth server has room, writes need all three voters. If two of them reboot at once, they also wait until the server with the idle vote has restarted, and so says that its folder is empty.
While that server is given its new seat the log has three voters, for as long as the table takes to copy, and [still needs all three](../consensus/bug-reseating-leaves-two-a-majority.md). A recovered log of four seats gives no new seat to a server that is short of room.
`recover` waits about 10 s for the learner to fail. No format changed.

## Test

`scripts/repro/recovery/full-disks-leave-too-few-voters`, which runs in CI. In the voter's `tests/full_disks.rs`, `a_successor_with_room_for_three_voters_opens_and_no_two_of_them_are_a_majority`,
`a_successor_with_room_for_three_voters_survives_two_old_disks` and `whichever_full_server_gets_room_becomes_the_fourth_voter`. `a_successor_with_room_for_two_voters_opens` is expected to fail.
