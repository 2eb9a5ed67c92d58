# The figures of 33c2cdb5

These are the runs behind [the benchmarks page](../../docs/reference/benchmarks.md). Release builds of f7c1d65 and 33c2cdb5 took three turns each, with f7c1d65 first.
Each section had a fresh virtual machine that did nothing else: 32 EPYC cores, 128 GiB and one virtual disk. Its host had other tenants.
Before each turn, tmpfs was filled and emptied. Both builds ran the scripts and workloads of 33c2cdb5. Slashes separate turns, and ratios are of medians.

## The shift on tmpfs

Zen 3. `chunkcast bench workloads/shift.toml --stop-at-loss --fabric multicast --dir /dev/shm --set cluster.disk_gb=5.5 --set writers.chunks_per_s=RATE`,
with `--set 'fault=[]'` for no faults. Rates went in steps of 5%, and rows are in the order run. No run broke a promise or had an incident.
The last column is how long the machine's cores waited for the host's in that turn, in all.

| Turn | Commit | Faults | Chunks a second | Frames lost | MB/s | CPU s/GB | Median; p99; longest wait, ms | Host's delay, s |
|---|---|---|---|---|---|---|---|---|
| 1 | f7c1d65 | Yes | 1,076 | **82**, ended at 4.4 s | | | | 98 |
| | | Yes | 1,025 | 0 | 3,464 | 7.28 | 43; 624; 851 | |
| | 33c2cdb5 | Yes | 1,308 | **1**, ended at 8.7 s | | | | 31 |
| | | Yes | 1,245 | **1**, ended at 11.6 s | | | | |
| | | Yes | 1,186 | 0 | 4,030 | 6.75 | 52; 1,019; 1,395 | |
| | | No | 1,245 | 0 | 4,223 | 6.66 | 100; 887; 1,291 | |
| | | No | 1,308 | **1**, ended at 5.6 s | | | | |
| 2 | f7c1d65 | Yes | 1,076 | **8**, ended at 9.2 s | | | | 16 |
| | | Yes | 1,025 | 0 | 3,463 | 7.74 | 52; 1,005; 1,197 | |
| | 33c2cdb5 | Yes | 1,245 | **3**, ended at 20.9 s | | | | 46 |
| | | Yes | 1,186 | 0 | 4,016 | 6.75 | 69; 639; 1,121 | |
| | | No | 1,245 | 0 | 4,201 | 6.78 | 146; 1,228; 1,526 | |
| | | No | 1,308 | **1**, ended at 12.3 s | | | | |
| 3 | f7c1d65 | Yes | 1,076 | **30**, ended at 52.6 s | | | | 24 |
| | | Yes | 1,025 | 0 | 3,444 | 7.69 | 44; 1,352; 1,462 | |
| | 33c2cdb5 | Yes | 1,245 | 0 | 4,224 | 6.59 | 79; 983; 1,393 | 15 |
| | | Yes | 1,308 | **1**, ended at 21.1 s | | | | |
| | | No | 1,308 | 0 | 4,420 | 6.61 | 507; 1,510; 1,837 | |
| | | No | 1,373 | **1**, ended at 21.7 s | | | | |

**The gain is 1.16 times, where the aim was two.** In each turn the rate with faults was one step below that without, which is 95%. Steps of 5% cannot place it more closely than 91 to 100%.
