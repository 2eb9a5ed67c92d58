# A malformed pack kept a group from ending

Found by an independent test of series and groups.

## How it showed

After the series' end, every call raised `Malformed`.

## Cause

The survey that looks for missing frames failed on that pack.

## Fix

That error counts as a missing frame.

## Test

`test_a_group_ends_beside_a_malformed_pack` in `python/tests/test_patience.py`.
