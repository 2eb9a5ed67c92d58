# A transaction that had read an array stored a mixture

**Found** by an independent test of the client libraries. It read `[1, 0, 0]`, put `[0, 2, 0]`, and left `[1, 2, 0]`.

**Cause.** Any read of the metadata made its draft pass for an update.

**Fix.** That guess is deleted. xarray writes no array's metadata when it fills a region, so nothing needed it. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_an_array_over_a_stored_one_is_the_same_or_is_refused` and `test_a_transaction_fills_a_region`, in python/tests/test_whole_arrays.py.
