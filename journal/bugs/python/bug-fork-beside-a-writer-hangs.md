# A child that was forked beside a writer hung

## How it showed

Found by an independent test of the Python package. About one child in 200 never returned from its first call.

## Cause

The writer's threads dropped Python objects, which locks PyO3's global queue. The child inherited the lock.

## Fix

Such objects are `Loan`s, which return to a queue of their own process.

## Test

`test_a_child_that_is_forked_beside_a_busy_writer_does_not_hang` in python/tests/test_signals_forks_and_exits.py.
