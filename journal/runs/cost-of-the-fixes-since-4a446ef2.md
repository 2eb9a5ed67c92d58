# What the fixes since 4a446ef2 cost

`scripts/figures 'lone-write --dir /dev/shm'` ran three times in turn on each commit, on 32 virtual EPYC cores with no other work.

| A lone write | 4a446ef2 | 7b3bb05d |
|---|---|---|
| Median, ms | 3.24 / 3.12 / 3.01 | 3.51 / 3.26 / 3.30 |
| p99, ms | 4.98 / 4.52 / 4.15 | 5.27 / 4.47 / 4.66 |

So it takes about 6% longer. Which fix costs that was not separated.

These ran in the same way, with `--fabric multicast --dir /dev/shm`. No run lost a frame or broke a promise.

| | 4a446ef2 | 63374225 |
|---|---|---|
| `peak-with-faults`, MB/s | 3,307 / 3,426 / 3,360 | 3,400 / 3,430 / 3,377 |
| Its CPU s/GB | 8.04 / 7.85 / 7.99 | 7.84 / 7.91 / 7.97 |
| `series`, MB/s | 3,594 / 3,583 / 3,605 | 3,518 / 3,454 / 3,422 |
| Its p99, ms | 1,298 / 1,419 / 1,227 | 1,388 / 1,539 / 1,528 |
| Its CPU s/GB | 7.95 / 7.91 / 7.94 | 7.98 / 8.23 / 8.36 |

The peak is unchanged, and a series of small frames is 4% slower. A series of large frames was not measured.

## At 2cf2e3c9

The same three cases, three times in turn, with no warm-up. No run broke a promise. A frame is lost if it is not acknowledged within 2 s.

| | 4a446ef2 | 2cf2e3c9 |
|---|---|---|
| A lone write's median, ms | 3.12 / 3.09 / 2.85 | 2.81 / 3.01 / 2.94 |
| Its longest wait, ms | 30 / 24 / 27 | 56 / 40 / 30 |
| `peak-with-faults`, MB/s | 1,087 / 3,485 / 3,404 | 3,420 / 3,297 / 3,417 |
| Its CPU s/GB | 23.65 / 7.75 / 7.91 | 7.92 / 8.18 / 7.92 |
| `series`, MB/s | 1,956 / 3,302 / 3,601 | 3,354 / 3,339 / 3,665 |
| Its p99, ms | 6,507 / 1,504 / 957 | 3,373 / 1,723 / 1,097 |
| Its lost frames, of 5 million | 2,824,099 / 401 / 0 | 685,728 / 819 / 0 |

The first runs were slow on both commits, perhaps since the machine's memory was new. No cost stands out from the spread, which could hide a few percent.

Each bug's own file has its other costs, such as a wait for an operator.

## At 193a185c

Three times in turn, after a warm-up. No run broke a promise.

| | 4a446ef2 | 193a185c |
|---|---|---|
| A lone write's median, ms | 3.00 / 3.28 / 3.23 | 3.18 / 3.12 / 3.20 |
| Its longest wait, ms | 32 / 33 / 30 | 29 / 34 / 65 |
| `peak-with-faults`, MB/s | 2,583 / 3,088 / 3,186 | 3,252 / 3,062 / 2,526 |
| Its CPU s/GB | 8.74 / 8.18 / 8.02 | 8.13 / 8.12 / 8.58 |
| `series`, MB/s | 2,587 / 3,268 / 2,286 | 2,594 / 2,818 / 2,504 |
| Its p99, ms | 3,062 / 1,609 / 4,327 | 3,122 / 2,793 / 3,574 |
| Its lost frames, of 5 million | 1,907,522 / 389 / 2,813,204 | 2,013,625 / 1,093,441 / 2,211,297 |

The last five rows come from a machine whose cores waited for their host for 43 to 200 s a run. No cost stands out, but that spread could hide a large one.
On a quieter one 193a185c gave 3,055 / 3,243 / 3,075 MB/s at the peak, and 3,070 / 3,287 / 3,341 in `series`, which lost 191,765 / 4,190 / 0 frames. The figures of 4a446ef2 there were lost to a fault in its `scripts/figures`.
