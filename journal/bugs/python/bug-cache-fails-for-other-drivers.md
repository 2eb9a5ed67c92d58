# A cache failed for other drivers

## How it showed

Found by a review of the fixes for Python. Once chunkcast's driver was in use, a cached write raised `AttributeError` for any driver that wraps a foreign file system, as pyarrow's do.

## Cause

The caches' hook followed `.fs` to its end, and took that for a driver with a `protocol`.

## Fix

It leaves anything without one alone.

## Test

`test_a_cache_writes_to_a_driver_that_wraps_a_foreign_file_system`.
