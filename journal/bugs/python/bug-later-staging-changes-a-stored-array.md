# A later staging changed a stored array

**Found** by an independent test of the client libraries. A confirmed `[1, 1, 0, 0]` became `[1, 1, 7, 7]`. `fs.put` outside a transaction could do the same.

**Cause.** Only stored chunks that the new array lacked were looked for, and `fs.put` and `fs.copy` looked for nothing.

**Fix.** Whatever brings an array's metadata must equal the stored array in every chunk. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_an_array_over_a_stored_one_is_the_same_or_is_refused`, in python/tests/test_whole_arrays.py.
