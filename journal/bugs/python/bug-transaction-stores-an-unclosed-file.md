# A transaction stored an unclosed file

## How it showed

Found by an independent test of the Python package. Half of a file was stored after an exception that was caught in the block.

## Cause

Collection closed the draft, which looked like a deliberate close.

## Fix

A draft counts only once `NewFile` commits it. One that was collected fails the block, unless it is written again or removed.

## Cost

`fs.open(path, "wb").write(data)` with no close fails the block.

## Test

`test_a_collected_file_is_not_stored` in python/tests/test_fsspec_endings.py.
