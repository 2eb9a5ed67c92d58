# `put` stored a remote file up to its bad sector

**Found by** an independent test of the clients.

## How it showed

A file of 20 MB on a file server had one unreadable sector. `put` and `upload` stored the first 10 MB as the whole file, and reported success.

## Cause

A direct read begins at a multiple of 64 KiB. So each began before the sector again, stopped at it with no error, and brought nothing new, which passed for the end.

## Fix

A direct read that brings nothing new below the file's size is an error.

## Test

`scripts/repro/interfaces/put-stores-a-remote-file-up-to-its-bad-sector`, which fails on 0.3.0.
