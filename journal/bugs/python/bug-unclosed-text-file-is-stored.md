# An unclosed text file was stored

## How it showed

Found by an independent test of the Python package. Half of a text file took its name after an exception.

## Cause

`TextIOWrapper` closes its file when it is collected.

## Fix

Our text wrapper does not. Other wrappers from `io` first call `_dealloc_warn`, which gives the file up.

## Test

`test_a_collected_file_is_not_stored` in python/tests/test_fsspec_endings.py.
