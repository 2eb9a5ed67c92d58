# Ctrl-C in `close()` lost the frames that it was handing back

## How it showed

An interrupt a millisecond into `close()`: none of 20,000 failed frames came back, even from `abandon()`.

## Cause

The frames left the writer's buffer first, and Python then built the list that the interrupt threw away.

## Fix

They move into an object that Python holds beforehand, and go back into the buffer if anything but the hand-back itself is raised. `WriteFailed.frames` is now a plain attribute,
so that no code of ours runs between the `raise` and the caller's having them.

## Cost

None known. Speed was not measured.

## Test

python/tests/test_interrupted_hand_back.py, which also interrupts at every call within `close`, `take_failed` and `abandon`.
