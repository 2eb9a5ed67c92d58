# Python exited with 0 and dropped a writer's frames in silence

## How it showed

The interpreter exited while a daemon thread was closing a writer. None of ten frames was stored, and nothing was said.

## Cause

Only `__del__` warned, and it never ran. Nothing waited for the frames.

## Fix

An exit handler waits for every writer's frames, and prints how many it had to drop. That includes writers that were garbage-collected with frames, and children of `multiprocessing`.
From then on, each `put` waits for its own frame. If a writer that the program still held drops frames, the exit status is 120. Python gives that status when it cannot flush
standard error, which is how the handler sets it; `os._exit` would skip other handlers and leave files unflushed.

## Cost

An exit can take as long as the writer's timeout; Ctrl-C ends the wait. A writer that was garbage-collected with frames keeps its connection until the exit, or until they have settled and another writer is made.

## Test

python/tests/test_exit_with_frames.py.
