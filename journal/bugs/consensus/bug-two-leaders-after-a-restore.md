# After a restore, a voter that got its own folder back denied chunks

## How it showed

All five voters were restored from a backup, and `status` said `log-went-back`, as it should. Then two of them were given back the folders that they had had before. Those lacked the last commits,
and for a moment they said `not-found` for acknowledged chunks.

## Cause

As [after a wrong `--trust-disk`](bug-two-leaders-after-wrong-trust.md), the old disks elected a second leader for a term, and the two took its entries for their own. That fix skipped terms only on an operator's word.
Voters that all doubt their disks go on by each other's word, which can be just as wrong.

## Fix

A survey whose cover rests on such trust asks for the promise of a random term, up to 2^32 later, and not of the next. A first start does not, since a log that has had no entry has no name yet.

## Cost

After a power cut of three or more voters, terms are large numbers, which take about 4 bytes more in each entry and message. The voters' promises differ, so each may write up to five terms where it wrote one. No format changed.

## Test

`voters_that_get_their_folders_back_after_a_restore_deny_no_chunk` in the voter's `tests/history.rs`.
