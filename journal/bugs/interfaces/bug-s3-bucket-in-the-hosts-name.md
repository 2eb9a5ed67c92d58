# A bucket in the host's name bound the wrong ID

**How it showed.** boto3, set to virtual-hosted style, put `scan1/0001` into `run-a`. It got 200, and the bytes were bound for ever to `scan1/0001`. The same key in `run-b` gave those bytes, and a key that was never written read as an XML listing.

**Cause.** The gateway ignored `Host`, and took the key's first folder for the bucket. Signature Version 4 signs both readings alike.

**Fix.** `--domain` serves such requests. Without it, any name with a dot is refused before an operation runs. [The decision](../../decisions/s3-host-names.md) says why nothing milder is safe.

No error offers the request's own host as the `--domain`. If that name begins with a bucket, such advice brings the bug back.

## Test

`python/tests/test_s3_hosts.py`, seen to fail before the fix, and the tests in `crates/s3/src/hosts.rs`.
