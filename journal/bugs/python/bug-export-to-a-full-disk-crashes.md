# An export to a full disk crashed

## How it showed

Found by an independent test of the Python package. The interpreter died of SIGSEGV and left its draft.

## Cause

HDF5 wrote small datasets as h5py collected them, where the error is only printed.

## Fix

Exports turn off HDF5's sieve buffer and chunk cache, so a write fails in the call that makes it. That covers NXmx too.

## Test

`test_an_export_to_a_full_disk_raises` in python/tests/test_export_faults.py.
