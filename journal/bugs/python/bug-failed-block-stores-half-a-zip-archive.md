# A failed block stored half a ZIP archive

**Found** by an independent test of the clients. Through `zip://…::chunkcast://`, a sound archive with 500 of 1,000 rows was stored.

**Cause.** That file system closes its file in `__del__`.

**Fix.** It is refused at the opening, and no finalizer stores a file that it did not open. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_an_archive_that_only_a_finalizer_would_close_is_not_stored`, in python/tests/test_fsspec_wrappers.py.
