# A child's thread dropped its frames

## How it showed

Found by an independent test of the Python package. A child of `multiprocessing` whose thread made the first writer stored 0 of 10 frames, with status 0.

## Cause

The child runs its finalizers before it joins its threads, so ours came too late.

## Fix

A writer that is made after that makes each `put` wait for its frame.

## Test

`test_a_childs_frames_are_stored` in python/tests/test_signals_forks_and_exits.py.
