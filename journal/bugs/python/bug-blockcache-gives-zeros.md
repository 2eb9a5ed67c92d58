# `blockcache::` gave zeros in three ways

**Found** by two independent tests. After one failed read, for a master that was opened again, and for a dataset that `to_zarr` wrote through it.

**Cause.** It marks blocks before it has them, serves a complete file without the driver, and writes past `pipe_file`. An open file's `cache_type="mmap"` has the first flaw too.

**Fix.** It is refused, and `mmap` gets the driver's own cache. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_a_cache_that_fills_its_own_files_is_refused` and `test_a_read_that_failed_leaves_no_zeros_in_the_files_own_cache`, in python/tests/test_fsspec_wrappers.py.
