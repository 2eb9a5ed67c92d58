# `ls --missing` passed a scan with one frame

Found by an independent test of the command line.

## How it showed

Frames were named like `peak.img0001.cbf`, and 99 of a scan's 100 were missing.

## Cause

`.img0001` was taken for an extension, like `.h5`, unless its number varied.

## Fix

A number of three digits or more, or with a leading zero, is no part of an extension.

## Test

`test_a_scan_with_one_frame_has_gaps` in `python/tests/test_true_listings.py`.
