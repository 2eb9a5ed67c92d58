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

## A server that restarts before it reaches a voter

A registration showed only how many pages each journal had, so a resumed server that had written as many as it had lost passed. Now a mark ends in 16 bits of its last page's checksum. The log keeps marks as it did, and tells a server that it admits which ones its claims rested on.
Each disk reads that page of its own journal before it saves the session, and takes a new incarnation if the page is another. That costs five bytes for each batch of claims, and one read for each registration. No format changed: a bit tells such a mark from an earlier release's plain count.

At first the marks came with every answer to a registration, so a wiped disk was checked against its predecessor's, logged an error and took a second incarnation. Now they come only with a welcome.

Not chosen:

- Saving the claims' own checksum needs a sync before each claim is sent, since the log may have a claim that the server never hears of again.
- Taking new incarnations after every stop with open claims would have a power cut rebuild the whole cluster.
- Searching the log's commits since the server's last position misses rebuilt copies, and grows with the time away.

## What remains

Two checksums agree once in 16,384 or 65,536. At first a page that a checkpoint had trimmed showed nothing. Each checkpoint now saves its pages' checksums as a row of the index, which an earlier release ignores. At least the last 131,072 are kept, in up to 1.6 MB. A resumed server that writes more pages than that before it restarts or reaches a voter is still missed.
A voter on such a machine has [signs of its own](../consensus/bug-resumed-voter.md). No real virtual machine was tried.

## Test

`a_server_that_is_resumed_from_a_snapshot_is_told_so`, `a_server_that_has_gone_back_gives_up_its_incarnation`, `a_disk_that_went_back_shows_that_even_after_the_page_is_trimmed` and `a_disk_that_went_back_and_stored_as_much_again_shows_that_at_its_next_start`.
On real processes, `a_disk_that_went_back_and_wrote_more_than_it_lost_gets_its_copies_again`.
