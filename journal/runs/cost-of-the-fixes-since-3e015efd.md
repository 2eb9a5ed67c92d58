# What the fixes since 3e015efd cost

The fixes added cookies to datagrams, checksums to claims' marks, and a catalogue that servers sync, so they touch the write path.
Release builds of 3e015efd and 36066444 took three turns each, with 3e015efd first and no warm-up, on 32 virtual EPYC cores with no other work.
Before each turn, 107 GB of tmpfs was filled and emptied. Each `chunkcast bench` ran with `--json --fabric multicast --dir /dev/shm`.

| Case | Workload |
|---|---|
| Lone | `lone-write.toml` |
| Flat out | `flat-out.toml` |
| Small | `one-writer.toml --set duration_s=3 --set cluster.servers=8 --set writers.count=2 --set writers.in_flight=1024 --set 'writers.sizes=[[4096,1.0]]'` |
| Series | `series.toml --set writers.chunks_per_s=700000` |
| Shift | `shift.toml --set cluster.disk_gb=5.5 --set writers.chunks_per_s=1186`, which is the highest rate that held at 33c2cdb5 |
| A new client | 41 runs of `chunkcast put` with 8 kB, in turn, against `chunkcast dev up`. The time includes the start and end of the process |

**The host was busy in the first two turns of each commit**, so the third is the best pair. No run broke a promise or had an incident.
A frame is lost if it is not acknowledged within 2 s. Only the series and the shift lost any.

| | 3e015efd | 36066444 |
|---|---|---|
| The cores' wait for their host, s | 354 / 304 / 20 | 367 / 183 / 2 |
| Lone: median, ms | 2.51 / 2.19 / 3.05 | 3.00 / 2.56 / 2.18 |
| Its p99, ms | 3.7 / 3.5 / 4.4 | 4.4 / 3.8 / 3.4 |
| A new client: median, ms | 74 / 65 / 53 | 68 / 74 / 55 |
| Its shortest, ms | 54.0 / 53.4 / 51.2 | 55.9 / 55.2 / 52.2 |
| Flat out: MB/s | 2,622 / 2,598 / 3,167 | 2,598 / 3,045 / 3,112 |
| Its CPU s/GB | 7.70 / 7.65 / 7.38 | 7.61 / 7.38 / 7.80 |
| Small: MB/s | 232 / 311 / 333 | 271 / 262 / 306 |
| Its CPU s/GB | 42.1 / 33.5 / 29.6 | 39.8 / 41.0 / 33.4 |
| Series: MB/s | 1,958 / 2,954 / 2,905 | 2,690 / 2,586 / 2,906 |
| Its CPU s/GB | 10.02 / 8.49 / 8.65 | 8.93 / 9.11 / 8.79 |
| Its p99, ms | 2,864 / 198 / 72 | 1,142 / 1,311 / 61 |
| Its lost frames, of 3.5 million | **814,174** / 0 / 0 | 0 / 0 / 0 |
| Shift: MB/s | 4,017 / 4,096 / 4,016 | 3,891 / 4,055 / 3,988 |
| Its CPU s/GB | 6.45 / 6.40 / 6.95 | 6.49 / 6.49 / 7.11 |
| Its p99, ms | 2,847 / 2,103 / 641 | 2,820 / 1,684 / 1,174 |
| Its lost frames, of 71,161 | **8,572** / **1,706** / 0 | **4,370** / **2** / 0 |

The shift took 1 to 2% more CPU in each pair, and its median rate is 0.7% below the older commit's range. A new client's shortest write took 1 to 2 ms longer in each pair.
Small chunks lie within the older commit's range, but were 8% slower in the quiet pair, so they ran again.

At 36066444, `shift.toml` as it stands and `chunkcast demo` ran once, at the same time. The shift lost none of its 6,000 frames and broke no promise, with a p99 of 25 ms. The demo exited 0.
The detector's receiver was not measured.

## Small chunks again

The small case ran three times in each of three turns, on another machine, whose cores waited under 2 s a turn. Before each turn, 20 GB of tmpfs was filled and emptied.
No run lost a frame or broke a promise. Each figure is the median of nine runs, with the range in brackets.

| | 3e015efd | 06fb0f4f |
|---|---|---|
| MB/s | 313 (306 to 323) | 296 (287 to 308) |
| CPU s/GB | 33.2 (32.5 to 33.9) | 35.9 (34.3 to 36.7) |
| Median wait, ms | 25.9 (25.2 to 26.6) | 27.8 (26.2 to 28.1) |

**So chunks of 4 kB are 5% slower, and take 8% more CPU**, or 11 µs a write. The busiest writer's CPU for a write and the bytes on disk are unchanged, so the cost lies in the servers or the voters among them.
The cause was not found. A profile of a debug build on three cores showed no new hot spot: the lookups of doubts had about 0.5% of the samples, and cookies 0.04%.
A debug build blurs such a comparison, so the next step is to profile both release builds.
