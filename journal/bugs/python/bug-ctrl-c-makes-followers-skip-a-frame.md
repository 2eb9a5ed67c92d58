# Ctrl-C made followers skip a frame

## How it showed

Found by an independent test of series and followers. The frame that ended an interrupted wait never came, and the cursor had passed it.

## Cause

The native call returned the frame, and Python raised in place of passing it on.

## Fix

The call adds the frame to a list, which `Handover` keeps for the next call on any exception. A check for signals before taking the frame would only have narrowed the window. The instant after our last line remains, as with any iterator under `next()`.

## Test

`test_ctrl_c_at_any_step_skips_no_frame` in python/tests/test_signals_forks_and_exits.py.
