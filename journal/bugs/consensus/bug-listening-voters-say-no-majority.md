# Writes said `no-majority` while restarted voters listened

## How it showed

Found by the outside check's `seven-voters`. After a power cut that empties some voters' folders, writes said `no-majority` for about 2 s although every server was up.

## Cause

Voters beside empty ones listen for 2 s before any can vote, and only voters that could vote counted as proof of a majority. A writer gives up after 1.4 s with no proof.

## Fix

In its first 4 s, a starting voter also vouches for a majority if enough voters answer for it to go on by itself (`RecoveryRound::sufficed_at`). Writes then wait, as in an election.
That proof only chooses an error, and no commit or read rests on it.

## Cost

None.

## Test

`voters_that_listen_beside_two_empty_ones_vouch_for_a_majority_until_one_is_paused` in crates/voter.
