# Ctrl-C doubled a block of a file

## How it showed

Found by an independent test of the Python package. A loop of writes that was ended by Ctrl-C stored its last block twice.

## Cause

The interrupt fell after the native write, before fsspec emptied its buffer.

## Fix

Any exception in a write spoils the file, and closing it raises. The decorator that notices is compiled, since one in Python misses an interrupt at the start of the call.

## Cost

A recording that Ctrl-C stops within a write is not stored. A handler that sets a flag avoids that.

## Test

`test_ctrl_c_at_any_step_doubles_and_loses_nothing` in python/tests/test_fsspec_endings.py.
