# A server that was resumed from a snapshot of its memory went back unnoticed

## How it showed

By reading, and then in the voter's tests. Such a server keeps its session and never registers again. The log went on counting copies that it no longer had, and dropped its claims as duplicates.

## Cause

Marks were compared only at a registration.

## Fix

Resuming breaks the server's streams, and on each new route it shows its marks and its last claim before it claims anything. If the log has had later ones in that session, the voter says so, and the
server takes new incarnations and claims again what it has. Only the server can tell that the answer is to its latest message, so a delayed message raises no alarm.

## Cost

One message for each change of route. Not measured.

## A server that had caught up

A review found that it went unnoticed if the server had stored and claimed as much since as it had lost. Now a claim's number ends in a checksum of all claims before it. On each new route the voter repeats the
log's last number, and the server checks that, and every outcome, against the numbers that it gave out. That costs two bytes for each claim, outcome and receipt's leaf. With three, a simulated modest beamline's p99 was 2.08 times its calm figure, where its test allows 2. That test is close to its limit, and any added byte can move it. No format changed.
`a_resumed_server_gives_up_its_incarnation_however_much_it_has_claimed_since` shows it.

## The hypervisor's word

Only the voter read the generation counter of `/dev/vmclock0`. Now every server does, before each turn, and takes new incarnations when it changes. That costs one `pread` a turn on machines that have the device.
`a_voter_that_the_hypervisor_says_was_resumed_doubts_its_disk` checks it.

## What remains

Two checksums agree once in 16,384. Without that device, it still goes unnoticed if the resumed server stores as much as it had lost and then restarts before it reaches a voter, since a registration shows only marks.
A voter on such a machine has [signs of its own](../consensus/bug-resumed-voter.md). No real virtual machine was tried.

## Test

`a_server_that_is_resumed_from_a_snapshot_is_told_so` and `a_server_that_has_gone_back_gives_up_its_incarnation`.
`a_disk_that_went_back_and_stored_as_much_again_shows_that_at_its_next_start` is expected to fail.
