# Open: with only three servers, one whose fsyncs take 3 s stops writes

## How it showed

In the simulator, on three seeds, a lone write takes 3 s if that server's fsyncs take 1 s, and 6 to 14 s if they take 2 s. At 3 s and at 5 s every call ends as `busy` until the disk is fast again, up to 110 s later. No promise is broken.

## Cause

Not traced. Every write needs the slow server, and each attempt seems to be given up before that server has finished its fsyncs.

## Fix

None was tried.

## Test

`one_of_three_servers_whose_fsyncs_take_3_s_only_slows_writes` in `crates/sim/tests/slow_disk.rs` is expected to fail.
