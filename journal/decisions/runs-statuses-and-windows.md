# Runs, statuses and windows: what the data path and the transport agree on

## The problem

Lanes and the clocked window both change what a receiver is told and what it answers, and they pull in opposite
directions. Lanes want the core to hear little: its budget is 0.04 CPU s/GB, which is 2.6 µs for each 64 KiB. In a model
of the data path, a lock held for 0.04 s/GB let 10.5 GB/s through, and one held for 0.15 only 5.5. The window's
prototype wants an event and a status for every few packets: it needed 410 control packets a chunk, against 83, and lost
a fifth of a 10 Gb/s link when hosts stalled for 5 ms.

## The agreement

**A run** is consecutive pieces of one transfer, all repairs or none, that one thread read together and authenticated.
It has a first index, a count, its bytes on the wire, and the stamps and held times of its packets. A run of one piece
is ordinary, so slow and lossy paths need no other case.

- The core pays for each run: one lookup, one update of gaps, one sample for the controller. It never loops over the bytes.
- The controller is told how many packets and bytes came, how many were skipped before them, and their delay.
  Its law weighs a sample by its packets, so the result does not depend on how they were grouped.
- One thread at each end carries a transfer at any time, so within a transfer a gap is still a loss.
- Between transfers, and between data and control packets, there is no order. A lane may lag by any time. That may cost
  a needless repair or a hedge, never a wrong answer. The simulator reorders runs in the same way.

**A status** is all that a server has to tell one writer, and every field is a state and not an increment, so a later
one makes up for a lost one. A server sends at most one to a writer in a turn. Data earns one when the writer has used a
quarter of what it was last allowed, which is a megabyte or more at 100 Gb/s and a packet on a slow link.

**A window** is the bytes that a server lets one transfer have sent but not yet seen. It counts bytes, whatever the size
of a piece. It covers the path's round trip *and* the stalls of both hosts, which are not queueing: each packet says how
late its writer let it go, and the kernel how long it lay in the socket. The windows that a lane's socket serves
together never exceed that socket's buffer. Bytes that wait in a sending lane count as sent, and have already drawn on
the writer's one token bucket.

## Options that were not taken

| Option | Why not |
|---|---|
| A core for each lane | One writer would have several views of each server, and several buckets. [Measured before](sending-lanes.md). |
| One transfer striped over lanes | It would shorten a lone write of 4 MB by up to 2 ms, but a gap would no longer mean a loss. It was [built later](one-writes-timeline.md#striping), below the cores. |
| A status for each run | In the model, credit every 128 KiB in place of every MiB cost 10% more CPU and 9% of the rate. |
