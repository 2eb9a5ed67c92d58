# After `recover`, an eviction leaves unexplained copies on a server that was killed

## How it showed

Found by an independent test of the fixes for archives. Any time after a `recover`, a server is killed during writes, and the run is evicted before it returns.

## Cause

A successor told every server to spare each unmarked copy that it found on its disk. That came with [the fix for a late server's last copies](bug-eviction-deletes-a-late-servers-last-copies.md).

## Fix

It says so only to a server that owes its report, or keeps unexplained copies already. Any other has nothing that only a lost log knew.

## Test

`an_eviction_spares_copies_only_on_a_server_that_may_have_a_lost_logs`, and `scripts/repro/archive/eviction-after-recover-leaves-unexplained-copies`.
