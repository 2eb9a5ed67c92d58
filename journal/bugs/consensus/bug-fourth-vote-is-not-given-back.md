# A recovered log lost its fourth vote for good, and `recover` waited for a full `voter_data`

## How it showed

On real processes. A successor had opened with [an idle fourth vote](../recovery/bug-full-disks-leave-too-few-voters.md). That server had room for a moment, and something else took it again.
The log went on with three voters for as long as the disk was full. Two of them were then a majority, so a commit would not have survived two old disks.

With five servers of which two had a full `voter_data` beside chunks' disks with room, the log opened and `recover` never ended.

## Cause

A server with room gives up its idle vote to be given a new seat. If it failed to take that, it was promoted all the same only while the log was shut.
The leader and `recover` both judge room by the chunks' disks.

## Fix

An open successor promotes such a learner too. The server keeps that vote until it has been away or full again, or another voter leads, since each try leaves three voters for a while.
Once the log is open, `recover` waits for no server that it has seen lose a learner's seat.

The log has three voters during each try. Two of them were a majority then too, which was [mended later](bug-reseating-leaves-two-a-majority.md).

If `recover` founds the log on a server whose `voter_data` is full, it fails after 60 s, and chooses another when it is repeated.

## Cost

A recovered log of three servers that gains a full fourth needs all three. A server whose `voter_data` gets room may have to be stopped for a few seconds before it votes. No format changed.

## Test

`a_server_that_fails_to_take_its_new_seat_keeps_the_fourth_vote`, and `scripts/repro/consensus/full-voter-disks-hold-up-recover`, which runs in CI.
