# Voters that returned to three resumed ones denied chunks

## How it showed

In the voter's tests, three voters were resumed from snapshots while two were off, and committed a hundred chunks. Then the two returned.

- If servers had closed the log meanwhile, a returning voter said `not-found` for a chunk whose commit was lost, in the moment in which it caught up.
- If no server in reach knew of a lost commit, it said `not-found` for chunks that the three had committed since.

## Cause

Nothing tells the three that they went back, so they skip no terms, and give new entries the terms and indexes of forgotten ones. The two took those entries for the ones that they had, and skipped them.

A voter [hears no closed log](bug-two-leaders-after-wrong-trust.md) once it has applied as far as the closing and is still open. But the messages that brought it there had also confirmed its reads.

## Fix

At first, for the first case alone: if a voter hears a closed log while a read is being confirmed, it answers only if its own ledger is closed too. Otherwise it says `unavailable`.

Now the log itself tells two histories apart (`consensus/src/log.rs`).

- **Each entry has a digest of itself and all before it**, a CRC-32C. The leader that makes the entry works it out, and others only copy it, so two copies of one entry cannot differ. Checkpoints and snapshots keep the digest of their last entry.
- **Each message names its sender's last commit with its digest**, and an append also the entry that it follows. A voter that has another digest under any of the names in a message takes nothing from it, and the two hear each other no more.
  The side with the majority goes on, and replaces the others' seats. A voter that is too far behind to compare gets a snapshot.
- A leader confirms no read for a voter that has committed an entry which it lacks.

Random terms would not have done. A resumed leader needs no election, and a resumed voter would draw the numbers that it drew before.

## Cost

About 5 bytes for each entry, on disk and between voters, and up to some 20 for each message. An entry counts for 152 bytes beside its command, where it was 128. The time for the checksums was not measured.
Messages between voters have a new version. The log's records and a checkpoint's position end with the digests. Older ones are read, but an older release cannot read the new. So the ledger has format 8, which is 7 but for that: the older release called the table incomplete, and asked for each voter's folder to be removed. It now asks for the other release, and changed no file either way. By reading, it still calls the log damaged until the first new checkpoint.
A sound voter may refuse a read that was under way when the log closed.

## The log closes

An audit of the known issues found that the three went on denying the forgotten commits, though the two had shown them. Now a leader that lacks a voter's commit logs `WentBack`. The log then denies nothing
until `recover`, which takes the chunks of both histories from their holders. Only a commit counts, so the uncommitted entries of one resumed leader close nothing. The cost is that `recover`, also after a wrong `--trust-disk`.

## What stays open

Until one of the two returns, the three [cannot know](bug-resumed-voter.md#what-stays-open). Nor can they compare once they have replaced both seats, or trimmed their log past those commits. Only the servers' positions tell them then.
If all lose power before the two are replaced, there [may be no leader](bug-two-histories-elect-nobody.md).
Entries from before the upgrade have no digest, and contradict none. Two histories have the same digest once in 2^32.

## Test

In the voter's `tests/resumed.rs`, `voters_that_return_to_three_resumed_ones_deny_no_chunk_before_they_reach_the_closing`, `voters_that_return_to_three_resumed_ones_deny_none_of_their_chunks`
and `voters_that_return_to_a_resumed_leader_of_the_same_term_deny_no_chunk_and_close_the_log`.
In the log's scenarios, `voters_of_another_history_with_the_same_terms_do_not_follow`, `a_checkpoint_that_is_ahead_of_the_log_still_shows_another_history` and `entries_of_another_history_that_are_not_known_to_be_committed_are_not_applied`.
In its `inbox.rs`, `a_leader_confirms_no_read_for_a_seat_that_has_committed_more_than_it_has`.
Each was seen to fail without its fix.

Reviewed independently, on real processes. Six of eight servers were put back in place with their notes, made other commits in the same term, and met the other two voters. 97fe7f1 denied a chunk. With the digests none was denied, and the two seats were replaced.
Six upgrades from 97fe7f1 under load, with voters at different positions, were followed by 76 kills, power cuts, torn tails, old and empty disks and starts with `--trust-disk`. No voter was taken for one with other commits. Both simulations now fail if one is.
