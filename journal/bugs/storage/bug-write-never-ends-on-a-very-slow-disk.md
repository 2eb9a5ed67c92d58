# With three servers, a write never ended if one disk took over 30 s for it

## How it showed

The first form of the outside check's `slow-fsyncs` had fsyncs of 3 s and two new runs every 8 s. The store syncs once for each run in a batch, and twice more for a new one, so a batch took up to 50 s, and about one write in eight ended.
In the simulator, with fsyncs of 20 s, a single write of 1,000 bytes had not ended after 900 s. No answer was wrong.

## Cause

[The earlier fix](bug-slow-disk-among-three-servers.md) gave a disk that nobody can replace a fixed 30 s. A write that begins afresh gives that disk the same work anew, so a slower disk never finished in time.

## Fix

A write that has begun afresh while it waited for a disk waits twice as long the next time, up to 240 s. The single write now ends after 173 s. With four writes a second, the longest stall fell from
all 600 s of the fault to 323 s, and with fsyncs of 3 or 10 s it is as it was.

The rest of the delay came from the writer's roll call. It gave the slow holder up after 2 s, 4 s and so on, and each time sent the chunk again, which cost that disk another write and another note.
Now a holder that answers gets its longest time for as long as the map has no server that could replace it. With fsyncs of 5 s, a write now takes under 16 s, where its test used to allow 50 s: the two fsyncs of its copy and the one of its note.

Every write needs that disk, so the cluster is as slow as it is, and a writer whose timeout is shorter than three of its fsyncs gets `busy`. The first form of the scenario was not run again.

## Cost

If a disk hangs and no other server can take the chunk, a write's later attempts come after 60, 120 and 240 s in place of 30 s. No format changed.

## Test

`a_write_ends_although_a_disk_takes_a_minute_for_it` and `a_write_waits_for_few_fsyncs_of_a_very_slow_disk` in `lab/sim/tests/slow_disk.rs`.
