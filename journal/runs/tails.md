# When a server fails

What writers and readers notice, and how to measure it. [journal/decisions/slow-requests.md](../decisions/slow-requests.md) has the causes.
Waits are in milliseconds. Every run had 0 violations.

Figures marked *quiet* are from the relay on otherwise idle virtual machines with 32 AMD EPYC cores and one disk, whose hosts had
other tenants. `scripts/figures` repeats them, and every run is shown. The rest are of commit 72f1089, or of one shortly before it;
those with real processes are single runs on tmpfs, on 32 cores that **others were loading too**.

## The highest rate with no frame lost

```sh
chunkcast bench workloads/failure-at-peak.toml --search --dir /dev/shm
chunkcast bench workloads/failure-at-peak.toml --search --dir /dev/shm --no-faults
chunkcast bench workloads/failure-at-peak.toml --search --dir /dev/shm --binary OLD/chunkcast
```

The search doubles `writers.chunks_per_s` until a probe fails, tries the rate that that probe acknowledged, and closes in to within 5%, or for 16 `--probes`.
It is quickest from a rate that is a little too high, since a probe ends its load at the first lost frame. A rate *holds* if no
frame is lost and waits lengthen by less than 1% of the run's time. Each probe is a whole `bench`, with its checks and its
clean-up. None may fill over 70% of the folder's free space, and this workload needs 0.34 GB for each chunk a second.

In the simulator, in chunks a second:

| Bottleneck | Load | `--no-faults` | With faults | Share |
|---|---|---|---|---|
| Disks of 100 MB/s | 4 MB | 178 | 156 | 88% |
| | the same, at commit 87caa5b (`baseline`) | 178 | 150 | 84% |
| | skewed and mixed | 542 | 476 | 88% |
| Server links of 1 Gb/s | 4 MB | 163 | 156 | 96% |
| | skewed and mixed | 260 | 260 | 100% |

All have `--fabric sim --set fabric.delay_us=50 --set fabric.writer_link_mbit=10000`, with `fabric.server_link_mbit` at 10000 and
`disk.write_mb_s=100`, or at 1000. Skewed and mixed is `writers.skew=1` and `writers.sizes=[[4000000,0.3],[500000,0.3],[8000,0.4]]`.
Searches began at 150 and 400.

With real processes, quiet, at commit e1d40f8 and at `baseline`, which is commit 87caa5b. These are single probes at rates that we chose, not finished searches:

```sh
scripts/figures 'failure-at-peak --search --probes 1 --set writers.chunks_per_s=60'
```

| Data | Run | Held: chunks a second (MB/s), p99, longest | Did not hold |
|---|---|---|---|
| Disk | With faults | **60 (240)**, 50, 76 | 68: 411 frames lost |
| | `--no-faults` | 50 (200), 30, 36 | 60: 255 frames lost |
| | `baseline`, with faults | 60 (240), 100, 149; and 68 (265), 811, 1,010 | 80: 786 frames lost |
| tmpfs | With faults | **170 (680)**, 61, 105 | 240: 410 frames lost |
| | `--no-faults` | not tried lower | 240: no frame lost, but a backlog grew |
| | `baseline`, with faults | 240 (960), 74, 174 | not tried higher |

- **They show no gain over the baseline**, which held a higher rate both times.
- On disk, the same rate held with faults and failed without, so these probes cannot give the share that faults cost. This disk takes
  [900 MB/s in short runs](performance.md), but not 300 for 24 s: medians stay near 25 ms while p99 goes to seconds. We suspect that
  its host throttles sustained writes, and did not confirm it. Free space was not the limit: it allowed 172.
- During the four tmpfs probes the machine's processors waited 216 s for the host's, against 21 s or less in any other batch, and the
  first probe, which failed at 240, was the first to fill that much memory. Either may explain the gap to the baseline. **So may a
  regression**, which needs the two run again in turn.
- Skewed and mixed sizes were not searched with real processes.

We then ran the two in turn on another idle machine, with a newer processor, on tmpfs at 240 chunks a second (960 MB/s) with the faults. Its memory allows little more.
**Neither lost a frame**, so we found no regression, and no limit.

| | p99 | Longest wait | Longest stall |
|---|---|---|---|
| `baseline` | 71 / 64 | 136 / 94 | 65 / 58 |
| 7a00d61 | 40 / 56 | 135 / 86 | 99 / 124 |

On that machine the workload as it stands (300 MB/s) lost no frame either, in one run each: on tmpfs p99 was 38 against 26 with `--no-faults`, and the
longest wait 71 against 33; on its disk, with the faults, 72 and 158.

## The slowest requests

Quiet, at the workloads' own rates, with slashes between runs. Disk is commit 03a79d3, and tmpfs is e1d40f8.

```sh
scripts/figures failure-at-peak 'failure-at-peak --no-faults' leader-failure 'failure-at-peak --dir /dev/shm'
```

| | Frames lost | p50 | p99 | Longest |
|---|---|---|---|---|
| `failure-at-peak`, tmpfs | 0 / 0 / 0 | 56 / 21 / 22 | **146** / 35 / 39 | 211 / 71 / 78 |
| with `--no-faults` | 0 / 0 | 20 / 21 | 30 / 31 | 135 / 36 |
| `failure-at-peak`, disk | **701 / 187 / 673** | 27 / 24 / 25 | 11,688 / 3,617 / 9,173 | 12,600 / 4,228 / 12,342 |
| with `--no-faults` | 0 / **694 / 682** | 24 / 31 / 26 | 1,429 / 7,815 / 8,617 | 1,626 / 8,463 / 9,074 |
| `leader-failure`, disk | 0 | 20 | 164 | 296 |

- On tmpfs, p99 was 4.7, 1.1 and 1.3 times the calm one, against an aim of 2; the longest wait was always within 250 of the calm ones.
  The slow run took twice the processor time for each byte, and was the machine's first on tmpfs.
- **On disk the aim of no frame lost is missed**, of 1,800, with faults or without: the workload's 75 chunks a second is more than this
  disk sustains. Ratios of the medians, 1.2 for p99 and 1.5 for the longest, therefore say little about the faults.
- `leader-failure` stalled for 296, against an aim of 600, and had only its two elections.

In the simulator and on the busy machine, each line is `chunkcast bench workloads/NAME.toml`, and again with `--no-faults`.
The small simulations add `--fabric sim`, links of
10 Gb/s, `fabric.delay_us=50` and `fabric.jitter_us=20`. No frame was lost in any of these.

| Workload | Target | Fabric | Calm | With faults |
|---|---|---|---|---|
| `failure-at-peak` | p99 twice the calm one, longest 250 more | sim, 3 seeds | p99 9.7, longest 9.8 | p99 13.0 to 13.7, longest 31 |
| | | relay | p99 47, longest 82 | **p99 103**, longest 156 |
| | | relay, chunks of 1 MB | p99 32, longest 56 | p99 32, longest 68 |
| `larkspur-failures` | p99 1.5 times | sim | p99 29.8, longest 41 | p99 31.6, longest 171 |
| `leader-failure` | stall of 600, no false election | sim, 3 seeds | | stall 247 to 268, 2 elections |
| `rebuild-under-load` | p99 twice, at 100 MB/s | sim | p99 9.6 | p99 12.4, at 838 MB/s |
| | | sim, disks of 200 MB/s | p99 86 | p99 87, at 201 MB/s |
| | | relay, with the two slow-disk changes of the journal | p99 43 | p99 52, at 377 MB/s |

**The miss.** On the busy machine, `failure-at-peak` had 2.2 times the calm p99, all of it from the five seconds of slow disks. Writers
still name those disks as keepers too often there; the journal says what was tried.

**Worse runs.** When other work starved the machine, with load averages of 130 to 260, 300 MB/s was more than it carried. Runs with no
faults then had a p99 of about a second, and one of `failure-at-peak` lost 1,550 of 1,800 frames.

**Reads.** With two servers frozen ten times, the longest read took 70 ms against a median of 7, and 90 ms with power cuts; with one
following voter frozen, 30 ms (simulator). A frozen *leader* holds reads up for its election, since only a majority may say where a chunk is.

**Upgrades.** `scripts/rolling-restart` stops and starts each of nine servers in turn under load. A leader hands over first. Of 1,500
frames none was lost; the median wait was 21 ms and the longest 151.
