# A log that hung stopped a receiver

## How it showed

A receiver's spool and its log were on one file system, which was frozen. None of the 186 messages of the next three series reached the cluster, although that was healthy.
A pipe that nobody reads, or a paused terminal, does the same.

## Cause

Whichever thread had a line to log waited for standard error. A [late spool](bug-hung-spool-stops-a-receiver.md) is worth a line, and each series' first message waited for that one.

## Fix

A receiver's lines go into a bounded queue, and one thread writes them (`crates/cli/src/log.rs`). Verdicts are never left out, so they still wait for standard output, but no message waits for them.

## Cost

Lines beyond 4,096 that wait are left out and counted. A kill loses those that wait. A receiver that has finished still waits for its log before it exits.

## Test

`test_a_log_that_hangs_keeps_no_message_from_the_cluster` in `python/tests/test_receiver_faults.py`.
