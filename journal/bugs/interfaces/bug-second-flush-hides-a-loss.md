# A worker's second `flush` hid that its frames were dealt again

**Found by** an independent test of the clients.

## How it showed

A worker with four threads was taken for dead. One thread's `flush` raised `Conflict`, and the other three succeeded, although their frames had gone to another worker.

## Cause

The first flush cleared the one flag.

## Fix

The worker notes which threads and tasks have acknowledgements that the log lacks. Each of them gets `Conflict` from its own next flush, and so does a flush that is waiting at the loss.

## Test

`each_thread_whose_acknowledgement_was_lost_hears_of_it`, and `scripts/repro/interfaces/workers-second-flush-hides-that-its-frames-are-dealt-again`, which fails on 0.3.0.
