# Strided records stored stray memory

## How it showed

Found by an independent test of the Python package. The padding of `events[::2]` held unrelated memory, and each retry got `Conflict`.

## Cause

NumPy's `tobytes` copies only the fields.

## Fix

An array is copied as opaque items, padding and all.

## Test

`test_an_array_is_stored_as_it_lies_in_memory` in python/tests/test_array_bytes.py.
