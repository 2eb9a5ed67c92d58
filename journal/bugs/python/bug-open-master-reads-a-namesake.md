# `open_master` read a namesake

**Found** by an independent test of the client libraries. A master in `processed/` that named `/…/raw/data.h5` got the pixels of `processed/data.h5`.

**Cause.** An absolute name counted unless a rival was found beneath the master's folder.

**Fix.** It counts only if its folder is shown to be the master's. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_an_absolute_name_counts_only_in_the_masters_own_folder`, in python/tests/test_hdf5_masters.py.
