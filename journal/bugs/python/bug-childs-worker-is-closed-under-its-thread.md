# A child's worker was closed under its thread

## How it showed

Found by an independent test of the fixes for Python. A child of `multiprocessing` gave its worker to a thread and returned. It did no work, and exited 0.

## Cause

[The child's finalizer](bug-childs-worker-loses-its-acknowledgements.md) closed the worker, and runs before Python waits for threads.

## Fix

While other threads run, it only flushes. The worker is closed as the process ends.

## Test

`scripts/repro/python/childs-worker-is-closed-under-its-thread`.
