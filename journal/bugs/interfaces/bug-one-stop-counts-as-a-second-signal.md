# One stop counted as a second signal

## How it showed

Found by an independent test of the fixes for the receiver. A receiver left in mid-stream, and the detector dropped hundreds of images. It had got SIGTERM and at once SIGHUP, as at a logout, or one signal while it read on past its `--series`.

## Cause

SIGHUP is seen first, so SIGTERM counted as the second signal. And any signal hurried a receiver that was leaving, even if none had come before.

## Fix

Only a second SIGTERM or Ctrl-C hurries it, whatever began the stop. So after SIGHUP it takes two to hurry a receiver or to kill a server.

## Test

`scripts/repro/interfaces/one-stop-counts-as-a-second-signal`.
