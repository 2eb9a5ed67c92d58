# A cache dropped every file after its transaction failed

**Found** by an independent test of the connectors. A `simplecache` transaction met an outage at its end. Later files of that process were closed with no error, and never stored.

**Cause.** fsspec leaves the cache in its transaction if the upload raises, and shares the instance.

**Fix.** The driver ends the transaction of a cache over it, whatever the outcome.

**Test.** `test_a_cache_keeps_no_bytes_of_a_refused_block`, and `scripts/repro/cache-drops-files-after-a-failed-transaction`.
