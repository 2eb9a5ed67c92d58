# A master that was open for update read as zeros

**Found** by an independent test of the client libraries. A sum of them was stored. Raw external storage was read from the working folder, and a compressed master had no guard either.

**Cause.** Two of the three kinds of open file had the guard, which saw only HDF5's second opening.

**Fix.** It is the base of all three, and also sees a list of raw files in a header as HDF5 reads it. A compressed master is refused at its opening. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_a_master_that_is_open_for_writing_gives_no_zeros`, `test_raw_storage_is_not_read_from_the_working_folder` and `test_a_compressed_master_is_refused_and_another_file_is_not`, in python/tests/test_hdf5_masters.py.
