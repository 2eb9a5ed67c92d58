# A ledger of over 16 MiB blocked snapshots

## How it showed

By reading, and then in the voter's tests: with 60,000 pending claims on long IDs, no new voter could be seated until the claims had expired.

## Cause

The ledger is one row, a row was never split between pages, and a page had to fit into one message.

## Fix

A page of over 1 MiB travels in parts, which the receiver joins.

## Cost

One more copy of such a page at each end. Not measured. Pages have two new kinds of item.

## Test

`a_ledger_that_is_larger_than_a_message_is_copied`.
