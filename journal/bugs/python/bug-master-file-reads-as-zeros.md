# A master file read as zeros

**Found** in a trial with a detector's files. By `h5py.File(fs.open(...))`, a virtual dataset of sevens gave 0, with no error.

**Cause.** h5py gives HDF5 the same file object for every name, and HDF5 fills in a source that lacks its dataset.

**Fix.** That route raises, and `open_master` gives the pixels. See [the writing path](../../decisions/python-writing-path.md).

**Test.** python/tests/test_hdf5_masters.py.
