# Overflows cut a port's share to nothing, and a writer then stalls for seconds

**Open.** No acknowledged chunk is lost. It is older than the disk gate, and needs no fault and no beamlines.

## How it shows

```toml
duration_s = 6
drain_s = 25
buffer_s = 2
cluster = { servers = 6, racks = 1 }
fabric = { writer_link_mbit = 10000, server_link_mbit = 10000, buffer_kib = 256, delay_us = 100 }
disk = { write_mb_s = 40, fsync_us = 50 }
writers = { count = 1, chunks_per_s = 24, sizes = [[1500000, 0.7], [4000000, 0.3]] }
readers = { count = 2, reads_per_s = 67 }
```

Run it with `bench --fabric sim --costs fixed --set seed=N`. The writes take two thirds of the disks and under 5% of a port.

| Build | Seeds | Those that drop frames | Frames dropped, of 144 | Longest stall |
|---|---|---|---|---|
| e084615c | 1 to 5 | 1, 2, 3 | 111 to 121 | 7.2 s |
| About 7e4fdd75 | 1 to 6 | 4, 6 | 79, 80 | 8.1 s |

It was found with two more writers of small chunks, and two beamlines. That load dropped frames on 3 of 8 seeds, and on 2 of 8 with e084615c.
With buffers of 4 MiB, two of its bad seeds dropped none. With disks of 1,500 MB/s, none of eight runs did.

## Cause

One run with beamlines was traced. A port's share fell from 189 MB/s to 9 kB/s within 45 ms, by about a quarter with each status, while data kept coming at full speed.
It stayed under 3 kB/s for over two seconds, although the port said that its capacity was 10 Gb/s. The writer sent next to nothing from 1.1 to 4.7 s, and the disks were idle. Its reports said `held_by: disks`, so `top` would blame the wrong part.

The rest comes from reading `crates/transfer/src/receiver/controller.rs`, and no trial has confirmed it:

- A quarter is `OVERFLOW_CUT`. `pay` keeps the rate within `HEADROOM` of what the fastest writer uses, since a window that a writer ignores says nothing. The cut for an overflow has no such bound, and stops only at one packet a second.
- The rate grows with the packets that arrive. At that share hardly any do.
- The port does not start afresh meanwhile, though other writers' small chunks and the stalled transfers show no queue.

We do not know why the buffer overflows under one large writer, or why slow disks are needed.

## What to try

Bound the cut in `on_run` as `pay` bounds its step, or at a hundredth of `fastest_writer`. That can move the seeded tests of shallow buffers, so it needs the transport's whole suite and the congestion matrix.
