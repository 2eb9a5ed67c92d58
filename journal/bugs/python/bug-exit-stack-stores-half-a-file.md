# A failed `ExitStack` stored half a file

**Found** by an independent test of the client libraries. A producer's context raised as it was left, and the file of `fsspec.open` before it was stored.

**Cause.** `close` went by `sys.exc_info()`, which the stack has cleared by then.

**Fix.** An exception that any running `__exit__` was given counts too. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_a_stack_whose_later_context_fails_stores_nothing`, in python/tests/test_fsspec_wrappers.py.
