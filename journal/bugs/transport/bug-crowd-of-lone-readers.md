# A crowd of readers of large chunks gets next to nothing

## How it showed

Found in the simulator, while overload was being mended. 40 readers with a timeout of 2 s ask for chunks of 4 MB, on ports that carry 18 a second. They get 2 to 13% of that.

## Cause

Each reader always starts one read, and with one each, all take longer than the timeout. A writer learns a port's crowd from the servers' reports. A reader has no such report, and a request names no deadline.

## Fix

None yet. A server that refused by its unsent replies would shut sound readers out beside slow ones. Giving up a read whose pace is too slow, and resting, was estimated at half of the rate, and not built. A deadline in the request is the likely mend.

## Test

`a_crowd_of_readers_of_large_chunks_gets_most_of_what_fits` in lab/sim/tests/limits.rs is expected to fail.
