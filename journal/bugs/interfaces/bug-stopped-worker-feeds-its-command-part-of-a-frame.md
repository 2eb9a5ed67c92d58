# A stopped worker fed its command a part of a frame

Found by an independent test of the clients and connectors.

## How it showed

`follow --group -- COMMAND` got SIGTERM. The command lived on with 65,536 of 1,000,000 bytes and a clean end of input, and stored its result for ever.

## Cause

The frame went through a pipe, which the worker filled only as the command read.

## Fix

The command's input is a file in memory that has the whole frame before the command starts.

## Test

`test_a_command_that_outlives_its_worker_gets_the_whole_frame` in `python/tests/test_series_routes.py`.
