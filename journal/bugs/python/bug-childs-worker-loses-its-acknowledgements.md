# A worker in a child of `multiprocessing` loses its last acknowledgements

## How it showed

Found by an independent test of the clients. Workers in children of `multiprocessing` that end well have their acknowledged frames dealt again.

Eight children each do ten frames, with no `with` block, and exit 0.

## Cause

Such a child runs no `atexit`, and workers had an exit handler of their own.

## Fix

Workers end by the same path as writers, which covers a child's end and a `Pool`'s SIGTERM. A worker that is collected sends its acknowledgements first.

## Cost

Collecting a worker that was not closed can take 2 s in an outage.

## Test

`scripts/repro/python/childs-worker-loses-its-acknowledgements`, and `test_a_childs_worker_keeps_its_acknowledgements` in python/tests/test_groups.py.
