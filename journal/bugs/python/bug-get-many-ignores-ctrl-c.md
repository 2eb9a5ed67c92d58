# get_many ignored Ctrl-C

## How it showed

Found by an independent test of the Python package. It answered after 3 to 4 s.

## Cause

Signals were checked only when one wait lasted 50 ms.

## Fix

`Link::wait` also checks before it waits.

## Test

`test_get_many_runs_handlers_between_its_files` in python/tests/test_signals_forks_and_exits.py.
