# The end of a Pool block dropped frames

## How it showed

Found by an independent test of the Python package. Workers that kept a writer stored 0 of 10 frames, and nothing was printed.

## Cause

The pool ends its workers with SIGTERM.

## Fix

A child of `multiprocessing` with a writer, and no handler of its own, gets one in Rust. A thread waits for the frames, reports those that fail, and sends the signal again. A handler in Python can be set only by the main thread, and might never run. Making each `put` wait would end pipelining.

## Cost

`terminate` can take as long as the writer's timeout. The parent's status does not show a worker's `DROPPED`.

## Test

`test_a_childs_frames_are_stored` in python/tests/test_signals_forks_and_exits.py.
