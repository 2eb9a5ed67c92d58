# A wrapper's transaction stored a failed block

**Found** by an independent test of the client libraries. `DirFileSystem(fs).transaction` stored each file as it was closed. Dask's `to_csv(single_file=True)` stored its first partition, and then raised.

**Cause.** Neither tells the driver that more is to come.

**Fix.** Both are refused before anything is stored. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_a_wrappers_transaction_is_refused` and `test_dask_stores_no_first_partition_as_a_single_file`, in python/tests/test_fsspec_wrappers.py.
