# Allowed releases of the libraries did not work

**Found** by an independent test against other libraries' releases. With fsspec 2024.12 to 2025.9, a refused write stayed in the cache and deleted files with one-letter names. With 2027.1, `rsync` copied nothing. h5py up to 3.11 crashed on a full disk, Zarr up to 3.1.2 could not open a run, and Zarr 3.5 had a thread's own array refused.

**Cause.** The bounds were guesses, and CI had one release of each.

**Fix.** The lower bounds are raised, three libraries have upper bounds, and the driver suits the newest: it gives `rsync` the same file system again, and knows Zarr's thread by its event loop. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_both_ends_are_tested`, and the jobs `python/oldest` and `python/newest`, in python/tests/test_bounds.py.
