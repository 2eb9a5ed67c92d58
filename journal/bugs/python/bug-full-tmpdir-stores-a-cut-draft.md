# A full disk stored a cut draft

## How it showed

Found by an independent test of the Python package. A file whose write raised `ENOSPC` was stored with 4,096 of 6,000 bytes.

## Cause

A flush that failed within `close` was not seen by the draft.

## Fix

A draft is committed only after its last flush has returned.

## Test

`test_a_full_disk_stores_no_cut_draft` in python/tests/test_fsspec_endings.py.
