# `evict` freed a run that its bucket would delete

**How it showed.** A lifecycle rule expired all objects, and `evict` exited 0.

**Cause.** The S3 library drops the header `x-amz-expiration`.

**Fix.** The connector notes it. `evict`, a move of an evicted run and the scrub read every object, and then fail if any had it. Reading the bucket's rules instead would need another permission, and our own matching of their filters. A server that sends no such header cannot be caught.

**Test.** `scripts/repro/archive/evict-frees-a-run-that-its-bucket-will-delete`
