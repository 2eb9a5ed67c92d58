# What the fixes since 4a446ef2 cost

`scripts/figures 'lone-write --dir /dev/shm'` ran three times in turn on each commit, on 32 virtual EPYC cores with no other work.

| A lone write | 4a446ef2 | 7b3bb05d |
|---|---|---|
| Median, ms | 3.24 / 3.12 / 3.01 | 3.51 / 3.26 / 3.30 |
| p99, ms | 4.98 / 4.52 / 4.15 | 5.27 / 4.47 / 4.66 |

So it takes about 6% longer. Which fix costs that was not separated.

`peak-with-faults` and `series` ran beside it on real multicast, but gave no figures: `scripts/figures` failed on a report with no count of repairs. That is mended.

Each bug's own file has its other costs, such as a wait for an operator.
