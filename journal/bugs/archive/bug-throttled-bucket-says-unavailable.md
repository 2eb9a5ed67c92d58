# A bucket that throttled was called unavailable

Found by an independent test of what the code assumes of devices and services.

**How it showed.** During 6 s of `503 SlowDown`, commands with a timeout of 30 s failed after about 2 s.

**Cause.** The library tried four times.

**Fix.** 503 and 429, and 409 for an upload, are tried again until the caller's time is up.

**Test.** `test_a_bucket_that_throttles_is_waited_for`
