# `fs.put` in a signal's handler deleted its source

**Found** by an independent test of the client libraries. During a read through a cache, it unlinked the user's file and stored nothing.

**Cause.** Any frame of a cache, however far up the stack, made the sources pass for its own.

**Fix.** Only fsspec's unbroken chain of calls counts, and only files in that cache's folder are unlinked. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_a_put_within_a_caches_read_stores_its_source_and_keeps_it`, in python/tests/test_fsspec_wrappers.py.
