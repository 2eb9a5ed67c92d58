# A staging never ended on a slow link

**Found** by an independent test of the client libraries. At 50 Mb/s, 32 files of 4 MiB failed with `Busy`, and 25 retries reached 18 files.

**Cause.** All 32 timeouts ran at once, and a retry sent the stored files again.

**Fix.** Files are admitted by the rate so far, and stored ones are not sent. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_a_folder_is_stored_over_a_link_that_needs_several_timeouts` and `test_a_folder_is_sent_again_only_where_it_is_missing`, in python/tests/test_retried_uploads.py.
