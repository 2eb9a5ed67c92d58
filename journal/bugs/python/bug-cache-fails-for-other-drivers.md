# A cache failed for other drivers

## How it showed

Found by a review of the fixes for Python. Once chunkcast's driver was in use, a cached write raised `AttributeError` for any driver that wraps a foreign file system, as pyarrow's do.

## Cause

The caches' hook followed `.fs` to its end, and took that for a driver with a `protocol`.

## Fix

It leaves anything without one alone.

**Closed by [the writing path](../../decisions/python-writing-path.md).** The patch that caused it is deleted.

**Test.** python/tests/test_no_patches.py.
