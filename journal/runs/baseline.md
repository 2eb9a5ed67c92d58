# The baseline

The tag `baseline` is commit `87caa5b59b254c5fadd2bf5615039c5d5c1292df`: the first version that does the whole
job. Later versions are measured against it. Keys, checksums and fsyncs were on.

One otherwise idle virtual machine: 32 EPYC cores, one virtual disk with ext4 that all servers share.
Slashes separate three runs.

| | `chunkcast bench workloads/first-light.toml` | `chunkcast bench workloads/flat-out.toml --fabric multicast` |
|---|---|---|
| Violations, frames lost | 0, 0 in each | 0, 0 in each |
| Goodput, MB/s | 79.8 / 79.6 / 79.8 (80 offered) | 639 / 586 / 609 (target 200) |
| Writer bytes per byte | 1.043 in each (target 1.15) | 1.010 in each (target 1.05), none narrowed |
| Disk bytes per byte | 2.93 / 2.96 / 2.93 | 3.01 in each |
| Median wait, ms | 108 / 96 / 94 | 110 / 117 / 116 |
| p99 wait, ms | 200 / 147 / 145 | 156 / 201 / 167 |
| Longest stall, ms | 180 / 142 / 154 | 184 / 139 / 172 |
| CPU seconds per GB | 28.0 / 25.8 / 25.6 | 8.7 / 9.6 / 9.2 |
| Largest server, MiB | 45 / 37 / 39 | 84 / 84 / 83 |
| Read-back, MB/s | 982 / 963 / 1,124 | 2,182 / 2,210 / 2,130 |

**By hand**, on `dev up`: a file of 4 MB was put, two of its three holders were killed with `kill -9`, `get`
returned the same bytes in 0.09 s, and another `put` took 0.14 s.

**The worse runs.** Minutes earlier, on a machine whose disk and cores were saturated by builds and other
clusters, first-light lost 328 of 400 frames and flat-out gave 107 MB/s. No promise broke. All servers of a local
cluster share one disk, so when that stalls there is no spare to turn to.

**Known at the tag.** 5 of 10,000 simulator seeds stalled one writer for 4 to 8 s.
