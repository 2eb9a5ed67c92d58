# Overflows cut a port's share to nothing, and a writer then stalls for seconds

**Fixed.** No acknowledged chunk was lost. It was older than the disk gate, and needed no fault and no beamlines.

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

We printed one port's state at each run of seed 6.

1. The six ports share one buffer, and six copies of a burst of 63 kB overflow it. Some ports get only the first packet or two of each burst.
2. A member whose disk is slow is left out of the pace, but the group's data still reaches it, at the keepers' pace. That is why slow disks were needed.
3. Each gap cut that port's budget by up to a quarter. Nobody obeyed, so the gaps went on, and the share fell from 170 MB/s to its floor of 9 kB/s within 7 ms. The law's other steps stay near what the fastest writer uses, and this cut did not.
4. The writer's last burst to that server had 63 kB, which a share of 9 kB/s pays off in 7 s. The next write that named the server sent nothing for that long, and only packets can raise a share.

## Fix

The cut stops at two thirds of what the fastest writer uses, as the law's other steps do. On seeds 1 to 12 no frame is dropped, and the longest stall is 0.21 s. Before, two of the first ten dropped frames, and two more stalled for 0.4 and 0.6 s.
`controller/tests.rs` and `lab/sim/tests/shallow_buffers.rs` each have a test that failed before.

## What was not needed

We meant to let a share grow with time too, and not only with packets. But no other way to close a port was found.

- After 2 s in which all links ran at 0.02% or 0.2%, or lost 80% or all of their packets, a simulated backlog was gone within 0.7 s. Each case had three seeds.
- Real processes on the relay were stopped for 0.1 to 0.2 s about once a second, all together or some of them. The p99 was back to normal within 0.2 s of each stall.
