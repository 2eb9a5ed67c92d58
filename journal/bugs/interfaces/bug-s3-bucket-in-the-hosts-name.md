# A bucket in the host's name bound the wrong ID

**How it showed.** boto3, set to virtual-hosted style, put `scan1/0001` into `run-a`. It got 200, and the bytes were bound for ever to `scan1/0001`. The same key in `run-b` gave those bytes, and a key that was never written read as an XML listing.

**Cause.** The gateway ignored `Host`, and took the key's first folder for the bucket. Signature Version 4 signs both readings alike.

**Fix.** `--domain` serves such requests. Without it, a name that may hold a bucket is refused before any operation runs. [The decision](../../decisions/s3-host-names.md) says how the gateway tells, and what it cannot.

No error offers the request's own host as the `--domain`. If that name begins with a bucket, such advice brings the bug back.

## What cannot be fixed

Let the gateway have no `--domain`. On its machine `run-a.s3.example` resolves, `s3.example` does not, and there is no wildcard. `PUT /scan1/0001` comes to that host.

1. The client's endpoint is `run-a.s3.example`, and it means the bucket `scan1`.
2. Its endpoint is `s3.example`, which it never has to resolve, and it means the bucket `run-a`.

The request, its signature and every answer of the DNS are the same in both. The first is any site that names its gateway in the DNS and uses path style, and it must be served. So the second is served too, and binds `scan1/0001`.
The only way out is to refuse every name with a dot until `--domain` is given, which stops all those sites.

## Test

`python/tests/test_s3_hosts.py`, seen to fail before the fix, and the tests in `crates/s3/src/hosts.rs`.
