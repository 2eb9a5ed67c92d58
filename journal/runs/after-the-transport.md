# After the transport: abcd0d5f in turn with 3e015efd

**Result.** On real processes, no median differs by more than the range of 3e015efd. So the [losses that were suspected](../decisions/fast-hosts.md#in-turn-with-3e015efd),
8% flat out and 16% for a lone write, did not recur, and no gain is shown either. In the simulator, unseen cases do better, with the exceptions below.

## Method

One fresh virtual machine with 32 EPYC cores and 128 GiB did nothing else. Its host had other tenants. The commits took three turns each, 3e015efd first, with no warm-up. Both were built with
`CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_DEBUG=0 CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release -p chunkcast`, so neither is the shipped build.

Each turn filled 59 GiB of tmpfs and emptied it. Then it ran these with `chunkcast bench FILE --fabric multicast --dir /dev/shm/FOLDER --json`:

1. `lone-write.toml --set duration_s=3`.
2. `flat-out.toml`, unchanged.
3. `shift.toml --set duration_s=46 --set cluster.disk_gb=5.5 --set writers.chunks_per_s=1000`. **The shift was cut from 60 s to save time.** All four faults fall at their usual times, the last at 42 s.
   The rate is fixed, at 84% of the 1,186 that 33c2cdb5 held. No search was made, so the goodput is what was offered, and no ceiling.

Last, it simulated a third of seeds 5001 to 5040 of both families: `draw-cases --seed FIRST --count N --jobs 32 --json`. Nobody had run those seeds. Each case ran once for each commit.
A case was allowed what was left of a turn's three minutes, 60 to 75 s, and every case finished.

## Real processes

Slashes separate turns, and the median is bold. No run broke a promise or had an incident.

| | 3e015efd | abcd0d5f |
|---|---|---|
| The shift, MB/s | 3,368 / 3,373 / **3,373** | **3,374** / 3,373 / 3,381 |
| Its frames lost, of 46,000 | 977 / 0 / 0 | 0 / 0 / 0 |
| Its CPU s/GB | 7.90 / 7.56 / **7.73** | **7.56** / 7.57 / 7.54 |
| Its p99, ms | 2,411 / 86 / **97** | 68 / **86** / 157 |
| Flat out, MB/s | 2,442 / 3,098 / **3,008** | **3,145** / 3,155 / 3,100 |
| Its frames lost, of 4,772 | 0 / 0 / 0 | 0 / 0 / 0 |
| Its CPU s/GB | 9.84 / 7.67 / **8.06** | **7.87** / 7.80 / 7.97 |
| A lone write of 8 kB, median ms | **2.67** / 2.39 / 2.70 | **2.42** / 2.38 / 2.54 |
| The cores' wait for their host, s in all | 3 / 13 / 4 | 7 / 29 / 34 |

**The first turn of 3e015efd is suspect.** It met untouched memory, and its fill was stopped at 51 GiB after 15 s, where later fills and emptyings took 5 s.
That is the likely cause of its 977 lost frames and its slow flat out, though it was not verified. Do not count them as a gain.

Flat out, abcd0d5f was faster in each pair, by 2% and 3% in the two sound ones. Its median is 4.5% higher and just above the other's best run, but the gap is smaller than the other's range.

## Drawn cases, simulated

**The two simulators charge differently fitted costs,** and the newer one [models lanes and the store's threads](../decisions/fast-hosts.md#the-simulator).
So a difference here mixes changes of the product with changes of the model. The cases, ceilings and floors are the same for both.

| Congestion, 40 cases | 3e015efd | abcd0d5f |
|---|---|---|
| Mean share of the ceiling | 83.2% | 92.3% |
| Tenth percentile | 57.4% | 83.7% |
| Worst | 30.2% (5036) | 52.5% (5002) |
| Longest wait, s | 11.4 | **12.3** |
| Violations; cases unfinished | 0; 0 | 0; 0 |

| Facility, 40 cases | 3e015efd | abcd0d5f |
|---|---|---|
| Cases that lose no frame | 37 | 38 |
| Frames lost | 52,417 (5002), 18 (5012), 67 (5031) | 8 (5002), **10 (5036)** |
| p99 over the floor, median | 2.3 | 1.7 |
| Its ninetieth percentile | 16.7 | 7.1 |
| Its worst | 532 (5002) | 9.7 (5009) |
| Violations; cases unfinished | 0; 0 | 0; 0 |

**Worse than before.** Facility 5036 loses 10 frames, and lost none. Congestion 5002 fell from 56% to 53%, 5011 from 99% to 97%, and 5005 and 5006 by about a point each.
The longest wait, which is among congestion 5028 to 5040 for both commits, grew. No cause was looked for.

**Still poor.** Congestion 5002, 5036 and 5029 reach 53%, 58% and 73%. All others reach 81% or more.
