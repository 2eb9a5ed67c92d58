# A cache's transaction dropped a whole file

## How it showed

Found by an independent test of the fixes for Python. In a `simplecache` transaction, a file was closed whole. An append to it failed, and the program caught that. The block ended well without the file.

## Cause

Discarding the append also took the earlier opening out of the transaction. Both share one local file.

## Fix

The transaction raises `FileNotFoundError` and stores nothing, unless the file is written again from its beginning.

## Test

`scripts/repro/cache-transaction-drops-a-whole-file`, and `test_a_failed_append_fails_a_caches_transaction_until_a_rewrite`.
