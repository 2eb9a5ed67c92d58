# The archive's threads took a C program's signals

## How it showed

Found by an independent test of series and followers. After a read of an evicted chunk, SIGTERM killed a program that had blocked it.

## Cause

The threads were started from the caller's, with its signal mask.

## Fix

Futures run on the client's threads, which block signals.

## Test

`an_evicted_run_is_sealed_and_reads_from_its_archive` in c/tests/library.cpp.
