# An array of a failed transaction read as zeros

**Found** by an independent test of the client libraries. A retry from it stored those zeros.

**Cause.** Its dropped drafts were absent, and Zarr filled them in.

**Fix.** What a failed block made calls nothing absent, and any other file system that saw its drafts refuses their chunks. Pickled copies do too. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_an_array_of_a_failed_block_cannot_be_read`, in python/tests/test_whole_arrays.py.
