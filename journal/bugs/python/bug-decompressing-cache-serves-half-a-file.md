# A decompressing cache served half a file

**Found** by an independent test of the clients. After one failed read, `simplecache::` with `compression` gave a part as the whole, in later processes too.

**Cause.** It writes straight into its file, and not by `get_file`.

**Fix.** It is refused. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_a_cache_that_fills_its_own_files_is_refused`, in python/tests/test_fsspec_wrappers.py.
