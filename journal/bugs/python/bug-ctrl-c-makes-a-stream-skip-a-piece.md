# Ctrl-C made a stream skip a piece

## How it showed

Found by an independent test of earlier tests' leads. After a caught Ctrl-C, `Client.stream` ended 8 MiB short with no error.

## Cause

The native call returned the piece, and Python raised in place of passing it on.

## Fix

Pieces go through `Handover`. A stream whose wait was abandoned raises `Closed`.

## Test

`test_a_stream_that_was_interrupted_in_its_wait_is_whole_or_raises` in python/tests/test_signals_forks_and_exits.py.
