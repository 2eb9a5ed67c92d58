# A repeated upload stored only a file's tail

**Found** by an independent test of the clients. After `Unavailable`, the same call bound 0 of 1,000,000 bytes to the ID.

**Cause.** The failure left the source where it had stopped reading.

**Fix.** Any failure rewinds it. A source that cannot seek is remembered, and refused a second time. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_the_same_upload_again_stores_the_whole_source` and `test_a_source_that_cannot_be_rewound_is_refused_a_second_time`, in python/tests/test_retried_uploads.py.
