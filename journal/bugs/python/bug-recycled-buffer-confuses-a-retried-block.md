# A recycled buffer confuses a retried transaction (open)

## How it showed

Found by an independent test of the fixes for Python. An older thread took tasks from one queue and buffers from another, and the blocks filled both. The retry's task got `Closed`. With `--late`, the failed block's file was stored.

## Cause

[A thread's work is dated](bug-second-queue-confuses-a-retried-block.md) by the last queue that brought it an item of a block, here the buffers'.

## Fix

Nothing says which queue holds the work. So a thread gets `Closed` while the last item that it took from any queue is a failed block's, and the late file is no longer stored.

The retry's own task is still refused if its buffer came from the failed block, and now also if each try has a new queue. Keeping to the first would fail a thread that takes its buffer first.

A review found that this lasted for good if the thread never read that queue again. An item now stops counting once `task_done` has been called for all that were taken from its queue.

## Test

`test_a_buffer_of_the_retry_does_not_excuse_a_failed_blocks_task` and `test_a_finished_task_of_a_failed_block_holds_no_later_work_back` pass. `scripts/repro/recycled-buffer-confuses-a-retried-block` is expected to fail.
