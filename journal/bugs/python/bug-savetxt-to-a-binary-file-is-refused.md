# `savetxt` to a binary file was refused

## How it showed

Found by an independent attempt to break the rewritten fsspec driver. Closing the file raised `BadInput`. The rewrite had brought this in.

## Cause

NumPy tries a `str` and catches the `TypeError`, and any write that raised spoiled the file.

## Fix

A `TypeError` for what is not bytes spoils nothing. The check stays within `Spoiling`, since a wrapper around that would miss a Ctrl-C as the call begins.

## Test

`test_savetxt_writes_to_a_binary_file` in python/tests/test_fsspec_wrappers.py.
