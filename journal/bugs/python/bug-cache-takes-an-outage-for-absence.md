# A cache took an outage for absence

**Found** by an independent test of the client libraries. Its `exists` and `isfile` said False.

**Cause.** fsspec's own have a bare `except`, so no error can pass them.

**Fix.** For those callers the driver waits, and warns. `Denied` and `Retired` are still False. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_a_cache_takes_no_outage_for_absence`, in python/tests/test_fsspec_wrappers.py.
