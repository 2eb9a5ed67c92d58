# C calls panicked in exit handlers

## How it showed

Found by an independent test of series and followers. `chunkcast_series_end` in `atexit` gave `CHUNKCAST_OTHER`, and the series had no end.

## Cause

`block_on` needs a thread-local that is gone by then.

## Fix

`Link::wait` runs every future on the client's threads, and waits on a channel.

## Cost

Each such call changes threads. That was not measured.

## Test

`calls_work_in_an_exit_handler` in c/tests/library.cpp.
