# An empty key in C took the admin's

## How it showed

Found by an independent test of earlier tests' leads. With `key = ""`, `CHUNKCAST_KEY` was ignored.

## Cause

The empty value was dropped after it had been chosen over the variable.

## Fix

It is dropped first, for `cluster` and `host` too.

## Test

`an_empty_key_stands_for_the_variable` in c/tests/library.cpp.
