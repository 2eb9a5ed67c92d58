# Lanes for every writer, and the other ways in

One writer stopped near 3.3 GB/s, and one with a rate bound at 1.9. The aims were 10 GB/s, 90% of that with a bound, and
half of a Rust writer's rate for Python, `put`, the detector's receiver and the S3 gateway.

All figures are for 4 MB chunks. Real runs use multicast and **discard, so they are not durable**, unless said. There were two machines:
four busy cores of a Zen 5, good only for CPU s/GB, and 32 quiet cores of an EPYC **without AVX-512**, where BLAKE3 costs 0.36 s/GB in place of 0.13.

## What stood in the way

| Cause | Change | Commit |
|---|---|---|
| Four lanes, four sending transfers, one source port | Up to 12 lanes, one more transfer for each busy lane, 1 MiB a turn for each, 16 ports | 94c7b1e7 |
| A lane's backlog could break the bound, so bound writers had no lanes | Bytes in lanes take up room in the bucket, and the bound's margin of 1.5% pays for that room | 94c7b1e7 |
| 256 MiB for writes | 1/32 of the machine's memory, up to 2 GiB. These runs have 128 MB in flight, so they do not show it | 84a6740f |
| A bound writer narrowed only for small shares, which servers that are short of CPU do not give | It also narrows while it uses under 92% of its bound | 3e90a623 |
| Tokens were dropped after each turn that found the lanes full | They are kept while lanes are busy | 3e90a623 |

The simulator showed the last two, with one writer on 12 servers that sends 12.1 GB/s with no bound. This was on a draft of the clocked window:

| Bound to 100 Gb/s | Neither | Narrowing | Keeping tokens | Both |
|---|---|---|---|---|
| GB/s | 7.3 | 9.4 | 7.6 | 11.3 |

## One writer

`ceiling-writer.toml` at 3e90a623, for 3 s on the quiet machine. With four sending lanes, before all work on servers too, such a machine gave 3.0 GB/s.

| Bound | GB/s | The writer's s/GB | Busy cores |
|---|---|---|---|
| None | 4.85, 4.68, 4.25 | 1.6 | 22 to 24 |
| 100 Gb/s | 4.56, 4.68, 4.29 | 1.6 | 21 to 24 |
| 30 Gb/s, which is 3.75 GB/s | 3.22, 3.12, 2.91 | 1.4 | 15 to 16 |

**10 GB/s is missed there.** That machine saturates near 25 busy cores, and servers and voters take 70% of them. The writer's loop was a third busy.
At 30 Gb/s the writer got only 78 to 86% of its bound, with cores to spare, because [a few lanes took all its room](cost-of-a-byte.md#a-bound-writer).

By the bridge's counters, which `bench` now samples each millisecond, a writer bound to 8 Gb/s peaked at 0.96 to 0.98 of what is promised.
With bytes kept and read back, single lanes were stopped by `ptrace` for 3 ms to 1.2 s. All 300 writes were acknowledged with no violation, and the longest stall was 1.24 s.
The five stops came to 1.8 s, so nine frames were over 2 s late: the loop waits for a lane that lags.

A lone write's median, in ms, in five runs on the Zen 5 with bytes kept:

| | f7c1d65 | 3e90a623 |
|---|---|---|
| 4 kB | 2.0, 1.8, 2.0, 2.7, 1.9 | 2.3, 1.8, 1.7, 2.2, 1.8 |
| 4 MB | 10.9, 11.6, 10.1, 12.3, 9.6 | 11.7, 8.5, 10.2, 10.9, 9.5 |

### Where its time goes

On the Zen 5 a writer takes 0.67 to 0.76 s/GB with three servers, and 0.81 to 0.99 with twelve. The model took 0.44 with one. Under the profiler, with three:

| Work | s/GB | Floor |
|---|---|---|
| BLAKE3, from memory in small pages | 0.21 | 0.12 from the cache |
| The MAC | 0.10 | 0.04 from the cache |
| The kernel's pages, copy and route | 0.14 | 0.08 |
| The bridge and the servers' sockets, which a real card would spare it | 0.14 | |
| Waking lanes, and their other work | 0.05 | |
| The loop, at 1.2 GB/s. No function has more than a ninth of it. At 4.5 GB/s it takes 0.09 | 0.15 | |

## The other ways in

`python/bench/goodput.py --fabric multicast --discard --servers 6`, on the quiet machine, in GB/s:

| | Before | At 3e90a623 | Of Rust |
|---|---|---|---|
| Rust | 3.1 to 4.1 | 4.88, 4.82 | |
| Python, NumPy arrays | 3.94 | 3.90, 4.14 | 80 to 86% |
| `put` of a folder | 2.25 | 3.30, 3.36 | 68 to 70% |
| S3, presigned and with no checksum | 2.93 | 3.24, 3.07 | 64 to 66% |
| `ingest dectris` | 1.60, 1.57 | 1.76, 1.77 | **36 to 37%: missed** |

- `put` hashed each file four times with BLAKE3, and the gateway twice. Now each does once, XXH3 watches for changes, and up to 64 files go at once (0e81e622).
  That alone took `put` from 2.25 to 2.99 GB/s and from 4.0 to 2.8 s/GB, and the gateway from 2.93 to 3.08 GB/s and from 2.8 to 2.3 s/GB, in one run each.
- The receiver keeps the memory that ZeroMQ frees (3a9144cb). On the Zen 5, ZeroMQ's thread fell from 0.38 to 0.29 s/GB, and one later run showed no fall.
- **The mock detector bounded the receiver's figure.** We blamed the one TCP connection, but it was this host's default of BBR. On the Zen 5, a sink that does nothing got
  2.0 GB/s from the same sender, and 4.35 with CUBIC. The benchmark now sets Reno, which needs no privilege, and keeps the old case as `from-bbr`.
- Huge pages for ZeroMQ's messages, by glibc's tunables, made its thread dearer: 0.71 and 0.74 s/GB against 0.36 and 0.47.
- `put` of 30,000 files of 16 kB took 12.2 and 9.4 s on three shared cores, with each of 64 threads waiting for one file. In groups (06a8e98d) it takes 4.4 and 4.2 s, and Rust 3.6 and 4.1.
- One thread copies all that a receiver takes. More connections would lift that, but they reorder messages. Stream V1's names rest on their order, and so does the rule that a series is over when
  another follows it. So they were not built. A faster detector needs several receivers.

## What failed

- **Starting lanes for any turn of 256 KiB.** On starved machines a late turn of small transfers then went to lanes, which waited for processors too.
  In the simulator, twelve nodes on two cores fell from 1,122 to 530 writes a second. Now one transfer must bring that much.
- **Prefetching for BLAKE3**, in nine ways: at best 0.152 s/GB against 0.178, and 0.148 against 0.160 in huge pages. Other distances and hints for the MAC's prefetching gained 0.01 at most.
- **Not built: hashing in the lane**, with the digest last. It would save the MAC's read from memory, 0.02 to 0.06 s/GB, and it changes the protocol.
