# A worker in a child of `multiprocessing` loses its last acknowledgements (open)

## How it showed

Found by an independent test of the clients. Workers in children of `multiprocessing` that end well have their acknowledged frames dealt again.

Eight children each do ten frames, with no `with` block, and exit 0.

## Cause, by reading

Such a child runs no `atexit`. Writers use `multiprocessing.util.Finalize` for that (_exit.py), and workers do not.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/childs-worker-loses-its-acknowledgements` is expected to fail.
