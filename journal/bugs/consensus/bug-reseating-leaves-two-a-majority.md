# Two voters were a majority while the fourth was given a new seat

## How it showed

First in a recovered log with [an idle fourth vote](bug-fourth-vote-is-not-given-back.md). But any log of four voters with no server to spare had it, and so did 881a991.
On real processes, one of four servers lost its voter's folder. A second was down during a put, which was acknowledged. The other two came back with older folders, and the log no longer had the chunk.

## Cause

A server has one seat at most, so its old seat is removed before it is given a new one. That left three voters, of which two are a majority, and a commit on two disks does not survive two old ones.

## Fix

The change that leaves three voters of four sets a bit in the seats' version, for good. With it, three voters need all three for an election, a commit or a read, and none of them can be removed.
raft-rs knows only plain majorities, so it is told of a fourth voter that never answers.

Two places still counted two of the three as a majority, and now ask the seats. With one of the three down, puts and `status` said `busy` for as long as it was away, and not `no-majority`.
With one short of space, writes went on, though the log cannot do without that voter.

Taking no writes meanwhile would not do. Two voters could still promote the learner, and after two old disks the third would not know to ask it.
Adding the new seat before the old one goes would need two seats on a server, and messages are routed by server.

## Cost

From the removal until the new seat votes, the log needs all three other voters, as it did between the loss of the folder and the removal. Two used to do.
If one of the three is lost for good in that time, it takes `recover`. A voter whose table is damaged stops counting when its seat is removed.
A log that has never had four voters is unchanged, and so is one that an earlier release left with three, until it has four again.
No layout changed. Earlier releases take the bit for a high version, and go on with a majority of two.

## Two of four

Two voters that have kept their folders have every commit between them, so letting them seat new voters by themselves was considered, and not built. That change would be committed on two disks, and an empty folder may only be a late mount.
If both folders came back and one of the two had an old disk, those three would be a majority of the old seats. Ruling that out takes the word of the servers, as in `recover`.

## Test

In the voter's `tests/full_disks.rs`, `two_old_disks_lose_no_commit_while_the_idle_vote_is_replaced` and `two_old_disks_lose_no_commit_while_one_of_four_voters_is_replaced`.
They cut off a voter at each step, and then give the leader and another voter old disks. The random faults of `the_same_holds_with_two_old_disks_at_once` now remove the fourth voter too. On real processes, `scripts/repro/consensus/reseating-leaves-two-a-majority`.
`two_of_three_voters_that_need_all_three_say_no_majority_and_not_busy` and `writes_stop_while_one_of_three_voters_that_need_all_three_is_short_of_space` show the two other places.
`four_voters_go_on_after_two_have_lost_their_folders` is expected to fail: two of four can change no seat, so that takes `recover`.
