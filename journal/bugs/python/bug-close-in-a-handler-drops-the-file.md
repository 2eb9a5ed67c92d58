# A close in an except clause dropped the file

## How it showed

Found by an independent test of the Python package. `except queue.Empty: file.close()` returned and stored nothing.

## Cause

`close` took any exception for a failure, and only warned.

## Fix

It raises `BadInput`. It cannot store, since a `finally` after a real failure looks alike. Only while an exception leaves a `with` block does it stay quiet, so as not to replace that exception. fsspec's wrappers do not pass that on, so it is read from the stack.

## Cost

A `close` in a `finally` replaces the exception with a `BadInput` that is chained to it.

## Test

`test_a_close_in_a_handler_raises` in python/tests/test_fsspec_endings.py.
