# A region of a masked array lost its pixels

## How it showed

Found by an independent test of the Python package. Its masked pixels were stored as the fill value, unlike those of its copy.

## Cause

A strided object was copied by its own `tobytes`.

## Fix

An array is copied as a plain `ndarray` of opaque items, and anything else through its buffer.

## Test

`test_an_array_is_stored_as_it_lies_in_memory` in python/tests/test_array_bytes.py.
