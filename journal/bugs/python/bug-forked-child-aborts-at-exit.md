# A forked child aborted at its exit

## How it showed

Found by an independent test of the Python package. A child that inherited a writer died of SIGABRT.

## Cause

The class `Closed` was first imported while the interpreter was ending.

## Fix

The module resolves every exception class as it loads.

## Test

`test_a_child_that_inherits_a_writer_exits_well` in python/tests/test_signals_forks_and_exits.py.
