# In a minority, an S3 upload was refused only after 3 s

Found by the outside check's `partitions`, on a new seed. Uploads in a cut's first seconds got 503 after 3.2 s, where 2 s are promised and 4a446ef2 took 1.4 s.

**Cause.** Since an upload [looks for drafts of its metadata](bug-s3-acknowledges-metadata-that-it-drops.md), it begins with a `locate`. In a minority that searches all servers for a holder before it gives up.
The first guess, a reader's slower heartbeat, was wrong: that explains 0.3 s.

**Fix.** `Client::exists` takes only a majority's word, and says `no-majority` as soon as the majority is lost. The gateway's lookups before a write use it. The refusal now takes 1.7 s.

**Test.** `a_lookup_for_a_write_ends_within_two_seconds_in_a_minority`, and `scripts/repro/interfaces/s3-as-a-cut-begins`, which failed 5 of 5 times without the fix.
