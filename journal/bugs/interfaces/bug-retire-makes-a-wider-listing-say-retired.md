# A retirement made the listing of a live run say `retired`

Found by an independent test of the archive.

## How it showed

An inner run with large files was retired during a listing of the outer one.

## Cause

The error of one manifest's read was the listing's.

## Fix

That entry is left out.

## Test

`test_a_listing_outlives_the_retirement_of_an_inner_run` in `python/tests/test_true_listings.py`.
