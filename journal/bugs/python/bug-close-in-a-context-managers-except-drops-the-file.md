# A close in a context manager's except clause dropped the file

## How it showed

Found by an independent attempt to break the rewritten fsspec driver. The manager swallowed the exception, `close` only warned, and the transaction stored the other files.

## Cause

`close` kept quiet within any `__exit__`, trusting that the exception would go on.

## Fix

It keeps quiet only if the manager's bytecode cannot swallow the exception: an `__exit__` that returns only false constants, or a generator whose handlers all raise. Raising in every manager would have replaced the exceptions that pass through fsspec's and pandas' wrappers.

## Cost

In a manager that could swallow the exception but would not have, `close` raises a `BadInput` that is chained to it.

## Test

`test_a_close_raises_in_a_manager_that_swallows_the_exception` in python/tests/test_fsspec_wrappers.py.

**Closed by [the writing path](../../decisions/python-writing-path.md).** No bytecode is read. Every `close()` during an exception raises.
