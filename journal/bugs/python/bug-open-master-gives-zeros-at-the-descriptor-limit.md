# `open_master` gave zeros with no descriptor free

**Found** by an independent test of the client libraries. A virtual dataset read as zeros.

**Cause.** HDF5 opens each source anew at its first read, and takes `EMFILE` for absence.

**Fix.** One element of each mapping is read before the block, and the dataset is kept open. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Still open.** Writing the test showed that a limit of 0 stops the client's network thread for good. Using all descriptors up does not.

**Test.** `test_a_master_gives_its_pixels_with_no_descriptor_free`, in python/tests/test_hdf5_masters.py.
