# Python exited with 0 and dropped a writer's frames in silence

## How it showed

The interpreter exited while a daemon thread was closing a writer. None of ten frames was stored, and nothing was said.

## Cause

Only `__del__` warned, and it never ran. Nothing waited for the frames.

## Fix

An exit handler waits for every writer's frames, and prints how many it had to drop. That includes writers that were garbage-collected with frames, and children of `multiprocessing`.
From then on, each `put` waits for its own frame. If any writer drops frames, the exit status is 120. Python gives that status when it cannot flush
standard error, which is how the handler sets it; `os._exit` would skip other handlers and leave files unflushed. A forked child ignores that failure and ends by `os._exit`, so the handler wraps that call too.

The first version of this fix left the status at 0 for a writer that was garbage-collected, and in a forked child. It also missed a writer that a child of the fork server made while it imported
the program, because `multiprocessing` then drops the finalizers that it has: all four frames were lost, with no word and status 0. The finalizer is now registered again after that.
An exit handler that ran later and replaced `sys.stderr` undid the status. It is now set again when `atexit` frees its handlers' arguments, after the last handler
(`test_a_later_exit_handler_does_not_undo_the_status`).

The first writer also wraps `os._exit`, which then waits if its status is 0. With another status it may be a watchdog's, so it only reports the frames
(`test_os_exit_waits_for_frames_only_after_success`).

## What stays open

SIGKILL runs no code of ours, and the buffer is in memory, so frames that were not yet acknowledged die with the process. Only a `put` that waits for a disk could keep them, which is `Client.put`.
`test_frames_outlast_sigkill` is expected to fail. SIGTERM is [handled in children of `multiprocessing`](../python/bug-pool-block-drops-frames.md) alone.

## Cost

An exit can take as long as the writer's timeout; Ctrl-C ends the wait. A writer that was garbage-collected with frames keeps its connection until the exit, or until they have settled and another writer is made.

## Test

python/tests/test_exit_with_frames.py. Its endings `drop`, `drop_and_go_on`, and `keep_in_a_child` by `fork` and `forkserver` fail with the first version.
`test_every_put_that_a_daemon_thread_finishes_is_stored` passed even if a late `put` did not wait, so it now has a slow link and a later exit handler.

Reviewed independently: `test_an_outage_fills_the_buffer_and_loses_nothing` had been given a short timeout for its forgotten writer, so that the exit would not wait for it. It has its first
timeout again, and now also checks that this writer's frames are acknowledged.

The test changes of 485e0f3 were reviewed by someone who did not write them, by reading. Each is at least as strict. Every ending must now exit with 120, where two were allowed 0, and a child's own status is
checked. The endless writer still buffers ten frames. The outage test lost no assertion.
