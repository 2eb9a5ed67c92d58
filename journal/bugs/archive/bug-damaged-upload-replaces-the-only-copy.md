# A damaged upload replaced the only copy

Found by an independent test of what the code assumes of devices and services.

**How it showed.** A bit flipped in a slow archiver's upload, and a bucket without conditional writes took it after the eviction.

**Cause.** Uploads had no checksum, and the read-back came after the replacement.

**Fix.** The signature covers the bytes. With no keys, a checksum is sent.

**Cost and limits.** A SHA-256 of each upload.

**Test.** `test_a_bucket_can_tell_that_an_upload_was_damaged`
