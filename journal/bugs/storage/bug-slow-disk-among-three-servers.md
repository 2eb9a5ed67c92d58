# With only three servers, one whose fsyncs took 3 s stopped writes

## How it showed

In the simulator, with fsyncs of 3 s or more on one of three servers, every call ended as `busy` until the disk was fast again.

## Cause

Two limits assumed that another server could take the slow one's place. A keeper that was late no longer counted as writing, so the transfer began afresh after 5 s, and not after 30 s. And a holder
that had not noted the commit within 2 s was sent the chunk again. Each time it got the same work anew, and never finished in time.

## Fix

A late keeper that answers, and that nobody has replaced, gets a disk's 30 s to write or to note. A holder that a write has failed to replace gets twice as long in each round, up to 64 s.

A write now ends after about seven of the slow fsyncs: 19 to 23 s with fsyncs of 3 s, 33 to 37 s with 5 s, and 69 to 85 s with 10 s. That was with one write in 40 s and with two a second.

## Cost

If a keeper's disk hangs and no other server can take the chunk, the write begins afresh after 30 s in place of 5 s. It takes another server as soon as there is one. No format changed.

## Test

Both tests in `lab/sim/tests/slow_disk.rs`.
