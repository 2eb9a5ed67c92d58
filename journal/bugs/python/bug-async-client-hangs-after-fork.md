# An asyncio client hung after a fork

**Found** by an independent test of the client libraries. A child's call never ended, and the client could not be pickled.

**Cause.** The pool counted its parent's idle threads.

**Fix.** Each process has its own pool. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_an_async_client_goes_on_after_a_fork_or_a_pickle`, in python/tests/test_retried_uploads.py.
