# Callers wait in turn, and no signal ends them

## How it showed

Found by independent tests of the mount and of public reports. In an outage, N programs that opened one path took N timeouts. Eight readers of a missing frame took 2 to 16 s. A reader that waited for a frame outlived SIGKILL.

## Cause

The kernel sends one lookup of a name at a time. The wait for a frame belonged to the shared fetch, and began anew with each. `FUSE_INTERRUPT` was not handled.

## Fix

A lookup answers within 2 s, and each caller waits by itself. A fetch is one try, and each reader has its own deadline. Signals end waits. [The decision](../../decisions/mount-names-and-waits.md) has the reasons and the costs.

## Test

`scripts/repro/interfaces/callers-of-one-path-wait-in-turn`, which replaces a script that demanded `EIO`, and `test_readers_of_a_missing_frame_wait_together` in `python/tests/test_mount_series.py`.
