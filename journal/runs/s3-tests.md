# The gateway against ceph/s3-tests

`scripts/s3-tests` runs the 218 tests in [a pinned list](../../scripts/s3-tests.txt), which pass. Of all 883 in `test_s3.py` and `test_headers.py` at
commit 8f0ae7b, 93 skipped themselves and 572 failed when they were last all run:

| Tests | First fail because |
|---|---|
| 504 | they meet a refusal above, with 501 |
| 22 | they replace an object, or need an empty store |
| 7 and 2 | content types and their kin are not kept, or metadata differs; the ETag is not MD5 |
| 9 | they expect a bucket not to exist |
| 4 | they expect users with different rights, or none |
| 5 | they use extensions of Ceph's |
| 12 | boto3 cannot send the broken header that they mean to. The suite marks them as failing on Ceph too |
| **7** | **of real deviations**, which follow from neither the design nor a refusal above |

Those seven: a part under 5 MiB is accepted; an upload with neither `Content-Length` nor `x-amz-decoded-content-length` is refused; a key with a control character gets other words in its error; and in form uploads,
`${filename}` is refused, a checksum must be named in the policy, a loose date format is accepted, and a form with no signature gets 403 instead of 400.
