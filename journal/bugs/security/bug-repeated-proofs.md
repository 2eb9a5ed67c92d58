# After `recover`, readers put one receipt into the log many times

## How it showed

Many readers asked for one last copy, and the log got the same `Proven` command up to 250 times. By reading, and then in a test, a reader of a retired chunk could add one with each question.
No answer was wrong. It wasted the voters' time while they had least of it.

## Cause

Each question [demands the receipt](../placement/bug-last-copies-wait-their-turn.md), and the voter proposed each one that came until the first was applied.
A retired chunk's record stays in the table until a checkpoint clears it. Its receipt was demanded and proposed all that time, and the rule ignored it.

## Fix

A voter remembers the IDs whose receipts it has proposed, and neither checks nor proposes those again. It forgets them once a second, since a proposal can be lost.
It demands and takes a receipt under one condition, which now leaves out retired IDs.

## Cost

A proposal that is lost is repeated up to a second later than before.

## Test

`a_receipt_that_is_shown_many_times_enters_the_log_once` in `crates/voter`.
