# fsspec omitted stored files in an outage

## How it showed

Found by an independent test of earlier tests' leads. Beside a draft, `cat(on_error="omit")` gave `{}` for acknowledged files.

## Cause

It fell back on fsspec's `cat_ranges`, which returns every error.

## Fix

Drafts are read locally, and the rest by `get_many`.

## Test

`test_a_failure_beside_drafts_is_not_taken_for_absence` in python/tests/test_fsspec_transactions.py.
