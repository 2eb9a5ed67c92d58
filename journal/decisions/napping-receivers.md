# Receivers nap while data is dense

**Problem.** The kernel wakes a sleeping reader in the context of whoever delivers the packet. With six receivers on the writer's machine,
the writer pays for six wake-ups on every batch. An earlier test with bare sockets had shown that this costs more than copying. One
thread has to send 1.25 GB/s.

**Options.**

1. Always sleep in epoll: no added latency and no idle cost.
2. Always poll on a period or spin: 600 idle servers at 100 µs are six million wake-ups a second (arithmetic). Not built.
3. Sleep in epoll, but once 256 KiB have come at 100 MB/s or more, sleep 100 µs at a time where packets cannot wake the thread. The
   first nap that brings no data ends it.

`examples/costs.rs` with `multicast`: one unpaced writer, six receivers, `lo` in a namespace, seals on. Three alternating runs of 1 s, on a
32-core machine with a load average of 16 to 27. For option 1, `dense` in `Driver::rest` was forced to false.

| | Sent, GB/s | Writer, CPU s/GB | Each receiver, CPU s/GB |
|---|---|---|---|
| MTU 1500, always epoll | 0.66 / 0.75 / 0.62 | 1.50 / 1.32 / 1.52 | 0.58 / 0.56 / 0.59 |
| MTU 1500, naps | **2.18 / 1.46 / 1.50** | 0.45 / 0.67 / 0.66 | 0.33 / 0.46 / 0.48 |
| MTU 9000, always epoll | 0.58 / 0.80 / 1.25 | 1.67 / 1.24 / 0.58 | 0.49 / 0.43 / 0.35 |
| MTU 9000, naps | **2.64 / 2.25 / 1.92** | 0.37 / 0.44 / 0.51 | 0.21 / 0.29 / 0.29 |

**Chosen: 3.** While data is dense, anything else can wait one nap. Small chunks at a low rate never start one. A node whose socket buffer
is under 2 MiB does not nap, as the default 208 KiB is 170 µs of a 10 Gb/s link (arithmetic). The gain on separate machines, where an interrupt
pays for the wake-up, has not been measured.

## The rest of the loop

- **Timers.** `epoll_wait` counts in milliseconds, and a whole chunk lasts three. The driver waits on the epoll descriptor with `ppoll`, which
  works on older kernels than `epoll_pwait2` and, unlike a timerfd, needs no call to re-arm. A 100 µs timer fired 48 to 57 µs late on average.
  We had expected nearer the 5 µs of timer slack that the driver sets; the cause was not traced.
- **Idle.** 600 drivers, each woken every 250 ms, used 0.13 to 0.19 cores in all.
- **Hiccups.** If the driver has not looked at its sockets for 5 ms, it reads the backlog before it runs the core's timers. Otherwise a
  paused process would wake to find all its peers silent.
- **Issuing keys** first synced each file: 0.9 s for 1,000 servers in one run and 5.6 s in another. Only the authority cannot be
  made again, so only it is synced now, and 1,000 take 0.08 to 0.3 s.
