# The congestion matrix

`cargo run --release -p chunkcast-sim --example matrix` runs `workloads/congestion` in the simulator.
[The matrix](../../docs/internals/simulator.md#the-congestion-matrix) prints goodput as a share of the optimum and of `--transport fanout`, the longest wait, and the bytes sent for each byte stored. The optimum is one copy on the writers' links and three on the servers', less headers and random loss. Figures are means of seeds 1 to 3, but the
longest wait is the worst seed's and includes the cold start, and violations are summed. A plus sign means that some writes never settled.
The 16 cases take ten CPU minutes with `fanout`, and the stress cases three without.

## The rate controller, with the behaviour of f7c1d65

| Case | Optimum, MB/s | MB/s | % of optimum | % of fanout | Longest wait, s | Bytes a byte | Jain | Six wide, % | Messages a chunk | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 01-incast | 24.7 | 21.2 | 86 | 97 | 4.61 | 1.46 | 1.00 | 26 | 201 | 185 |
| 02-full-ports | 197.7 | 180.1 | 91 | 96 | 2.62 | 1.07 | 1.00 | 6 | 166 | 0 |
| 03-full-uplinks | 98.8 | 92.4 | 94 | 111 | 3.61 | 1.08 | 0.99 | 6 | 186 | 0 |
| 04-buffer-12 | 24.7 | 18.1 | 73 | 86 | 5.22 | 1.49 | 1.00 | 4 | 219 | 0 |
| 05-buffer-4000 | 98.8 | 96.6 | 98 | 102 | 2.61 | 1.05 | 1.00 | 8 | 202 | 0 |
| 06-fast-shallow | 494.2 | 438.0 | 89 | 98 | 1.45 | 1.27 | 0.99 | 7 | 277 | 0 |
| 07-no-priority | 7.4 | 5.3 | 71 | 216 | 1.93 | 1.83 | 1.00 | 8 | 230 | 962 |
| 08-packet-queue | 7.4 | 1.2 | 16 | 179 | 13.98 | 29.93 | 0.94 | 99 | 1003 | 355 |
| 09-loss-5 | 47.0 | 40.6 | 86 | 110 | 1.88 | 1.54 | 1.00 | 22 | 210 | 0 |
| 10-data-loss-15 | 24.5 | 3.6 | 15 | 57 | 7.83 | 1.57 | 1.00 | 9 | 330 | 0 |
| 11-slow-port | 210.0 | 184.3 | 88 | 145 | 6.87 | 1.76 | 1.00 | 21 | 171 | 0 |
| 12-slow-writer | 1.0 | 1.0 | 97 | 294 | 1.84 | 1.03 | 1.00 | 100 | 655 | 0 |
| 13-dead-server | 288.3 | 243.3 | 84 | 123 | 0.67 | 1.61 | 1.00 | 33 | 116 | 0 |
| 14-mixed-sizes | 49.4 | 40.1 |  | 99 | 9.55 | 1.02 | 0.86 | 9 | 154 | 5 |
| 15-pulses | 988.4 | 839.3 |  | 104 | 0.81 | 1.38 | 1.00 | 22 | 172 | 0 |
| 16-larkspur-fifth | 16062.1 | 8095.2 |  | 155 | 0.03 | 1.01 | 1.00 | 100 | 83 | 0 |

Flat out: 76% of the optimum on average, and 15% at worst.

The stress cases, in `workloads/congestion/stress`:

| Case | Optimum, MB/s | MB/s | % of optimum | % of fanout | Longest wait, s | Bytes a byte | Jain | Six wide, % | Messages a chunk | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 01-loss-and-jitter | 24.5 | 3.5 | 14 |  | 9.30 | 1.56 | 1.00 | 8 | 335 | 0 |
| 02-loss-30 | 20.2 | 6.2 | 30 |  | 2.32 | 3.18 | 1.00 | 98 | 696 | 0 |
| 03-reordering | 49.4 | 42.9 | 87 |  | 1.21 | 1.19 | 1.00 | 14 | 168 | 0 |
| 04-256-writers | 7.4 | 0.1 | 2 |  | 40.00+ | 120.60 | 0.08 | 100 | 5045 | 772 |
| 05-fast-flat-out | 9884.3 | 7243.3 | 73 |  | 0.11 | 1.08 | 1.00 | 24 | 124 | 0 |
| 06-lone-writer | 1235.5 | 1123.8 | 91 |  | 0.04 | 1.01 | 1.00 | 100 | 82 | 0 |
| 07-bursts | 16062.1 | 8133.3 |  |  | 0.04 | 1.03 | 1.00 | 100 | 85 | 0 |
| 08-128-writers | 7.4 | 1.6 | 21 |  | 13.74 | 20.74 | 0.91 | 66 | 987 | 380 |
| 09-parallel-uplinks | 98.8 | 70.6 | 71 |  | 4.06 | 1.14 | 0.99 | 9 | 200 | 0 |
| 10-greedy-healing | 45.3 | 38.4 | 85 |  | 1.56 | 1.71 | 1.00 | 39 | 186 | 0 |
| 11-greedy-reads | 49.4 | 41.1 | 83 |  | 1.30 | 1.10 | 1.00 | 6 | 165 | 0 |
| 12-stalling-hosts | 24711.1 | 17473.3 | 71 |  | 0.09 | 1.01 | 1.00 | 30 | 64 | 0 |

Flat out: 57% of the optimum on average, and 2% at worst.

## The clocked window

[The decision](../decisions/clocked-window.md) has the steps. At 65557e75:

| Case | Optimum, MB/s | MB/s | % of optimum | % of fanout | Longest wait, s | Bytes a byte | Jain | Six wide, % | Messages a chunk | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 01-incast | 24.7 | 22.7 | 92 | 97 | 1.78 | 1.03 | 1.00 | 0 | 265 | 0 |
| 02-full-ports | 197.7 | 190.7 | 96 | 101 | 1.92 | 1.04 | 1.00 | 0 | 262 | 0 |
| 03-full-uplinks | 98.8 | 95.4 | 97 | 101 | 3.08 | 1.05 | 1.00 | 0 | 308 | 0 |
| 04-buffer-12 | 24.7 | 19.8 | 80 | 93 | 3.45 | 1.63 | 1.00 | 0 | 415 | 0 |
| 05-buffer-4000 | 98.8 | 98.1 | 99 | 100 | 2.29 | 1.02 | 1.00 | 0 | 192 | 0 |
| 06-fast-shallow | 494.2 | 457.8 | 93 | 96 | 1.07 | 1.78 | 0.99 | 1 | 839 | 0 |
| 07-no-priority | 7.4 | 7.3 | 99 | 310 | 1.18 | 1.05 | 1.00 | 0 | 202 | 1272 |
| 08-packet-queue | 7.4 | 7.2 | 98 | 314 | 1.73 | 1.17 | 1.00 | 0 | 195 | 1516 |
| 09-loss-5 | 47.0 | 45.1 | 96 | 101 | 0.90 | 1.17 | 1.00 | 0 | 227 | 0 |
| 10-data-loss-15 | 24.5 | 18.9 | 77 | 213 | 0.88 | 1.51 | 1.00 | 1 | 271 | 0 |
| 11-slow-port | 210.0 | 202.7 | 96 | 125 | 1.60 | 1.04 | 1.00 | 1 | 456 | 0 |
| 12-slow-writer | 1.0 | 0.9 | 96 | 308 | 1.41 | 1.04 | 1.00 | 0 | 582 | 0 |
| 13-dead-server | 288.3 | 279.2 | 97 | 137 | 0.29 | 1.02 | 1.00 | 1 | 153 | 0 |
| 14-mixed-sizes | 49.4 | 42.4 |  | 103 | 3.09 | 1.02 | 0.86 | 3 | 168 | 0 |
| 15-pulses | 988.4 | 800.0 |  | 100 | 0.59 | 1.04 | 1.00 | 1 | 227 | 0 |
| 16-larkspur-fifth | 16062.1 | 8116.2 |  | 154 | 0.03 | 1.01 | 1.00 | 100 | 96 | 0 |

Flat out: 94% of the optimum on average, and 77% at worst. Two later fixes for loss with jitter took case 08 to 96%, 3.68 s and 1.33 bytes a byte.
The violations of cases 07 and 08 are presumably the read-back's, as below: no write waited 4 s, and the 20 listed for case 08's seed 1 are `survives`.

The stress cases, at ac968d07:

| Case | Optimum, MB/s | MB/s | % of optimum | % of fanout | Longest wait, s | Bytes a byte | Jain | Six wide, % | Messages a chunk | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 01-loss-and-jitter | 24.5 | 15.8 | 64 |  | 2.30 | 1.51 | 1.00 | 0 | 246 | 0 |
| 02-loss-30 | 20.2 | 10.9 | 54 |  | 2.14 | 2.35 | 1.00 | 1 | 738 | 0 |
| 03-reordering | 49.4 | 47.8 | 97 |  | 0.79 | 1.02 | 1.00 | 0 | 181 | 0 |
| 04-256-writers | 7.4 | 6.9 | 93 |  | 7.03 | 1.21 | 0.99 | 0 | 224 | 0 |
| 05-fast-flat-out | 9884.3 | 7196.7 | 73 |  | 0.10 | 1.17 | 1.00 | 10 | 131 | 0 |
| 06-lone-writer | 1235.5 | 1200.0 | 97 |  | 0.05 | 1.01 | 1.00 | 86 | 106 | 0 |
| 07-bursts | 16062.1 | 8110.5 |  |  | 0.05 | 1.02 | 1.00 | 100 | 94 | 0 |
| 08-128-writers | 7.4 | 6.3 | 85 |  | 3.27 | 1.17 | 0.99 | 1 | 172 | 0 |
| 09-parallel-uplinks | 98.8 | 77.7 | 79 |  | 2.46 | 1.09 | 1.00 | 0 | 346 | 0 |
| 10-greedy-healing | 45.3 | 40.9 | 90 |  | 0.97 | 1.03 | 1.00 | 0 | 196 | 0 |
| 11-greedy-reads | 49.4 | 42.1 | 85 |  | 0.84 | 1.11 | 1.00 | 0 | 166 | 0 |
| 12-stalling-hosts | 24711.1 | 20963.3 | 85 |  | 0.07 | 1.01 | 1.00 | 21 | 64 | 0 |

Flat out: 82% of the optimum on average, and 54% at worst.

## One cost and one judge

[The decision](../decisions/one-judge.md) has the steps. With the transport of f42c31fd, and no runs of `fanout`:

| Case | Optimum, MB/s | MB/s | % of optimum | % of fanout | Longest wait, s | Bytes a byte | Jain | Six wide, % | Messages a chunk | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 01-incast | 24.7 | 22.8 | 92 |  | 1.97 | 1.04 | 1.00 | 0 | 266 | 0 |
| 02-full-ports | 197.7 | 191.5 | 97 |  | 1.85 | 1.03 | 1.00 | 0 | 273 | 0 |
| 03-full-uplinks | 98.8 | 96.0 | 97 |  | 4.06 | 1.06 | 1.00 | 0 | 326 | 0 |
| 04-buffer-12 | 24.7 | 20.3 | 82 |  | 2.44 | 1.74 | 1.00 | 0 | 400 | 0 |
| 05-buffer-4000 | 98.8 | 97.6 | 99 |  | 2.22 | 1.02 | 1.00 | 0 | 216 | 0 |
| 06-fast-shallow | 494.2 | 457.3 | 93 |  | 0.92 | 1.82 | 1.00 | 0 | 833 | 0 |
| 07-no-priority | 7.4 | 7.3 | 99 |  | 1.18 | 1.07 | 1.00 | 0 | 213 | 1456 |
| 08-packet-queue | 7.4 | 7.1 | 96 |  | 2.29 | 1.34 | 1.00 | 0 | 228 | 1636 |
| 09-loss-5 | 47.0 | 45.3 | 97 |  | 0.74 | 1.17 | 1.00 | 0 | 221 | 0 |
| 10-data-loss-15 | 24.5 | 19.3 | 79 |  | 0.69 | 1.51 | 1.00 | 0 | 272 | 0 |
| 11-slow-port | 210.0 | 203.0 | 97 |  | 1.30 | 1.05 | 1.00 | 1 | 434 | 0 |
| 12-slow-writer | 1.0 | 1.0 | 98 |  | 1.72 | 1.02 | 1.00 | 61 | 710 | 0 |
| 13-dead-server | 288.3 | 280.1 | 97 |  | 0.33 | 1.02 | 1.00 | 1 | 150 | 0 |
| 14-mixed-sizes | 49.4 | 42.2 |  |  | 3.00 | 1.02 | 0.86 | 3 | 166 | 0 |
| 15-pulses | 988.4 | 800.0 |  |  | 0.59 | 1.04 | 1.00 | 1 | 228 | 0 |
| 16-larkspur-fifth | 16062.1 | 8108.6 |  |  | 0.04 | 1.01 | 1.00 | 100 | 83 | 0 |

Flat out: 94% of the optimum on average, and 79% at worst.

## Levelled ports

[The decision](../decisions/levelling-ports.md) has the steps. At 3b06448a, with no runs of `fanout`:

| Case | Optimum, MB/s | MB/s | % of optimum | % of fanout | Longest wait, s | Bytes a byte | Jain | Six wide, % | Messages a chunk | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 01-incast | 24.7 | 23.0 | 93 |  | 1.99 | 1.04 | 1.00 | 0 | 273 | 0 |
| 02-full-ports | 197.7 | 192.1 | 97 |  | 1.86 | 1.03 | 1.00 | 0 | 274 | 0 |
| 03-full-uplinks | 98.8 | 95.3 | 96 |  | 1.70 | 1.06 | 1.00 | 0 | 330 | 0 |
| 04-buffer-12 | 24.7 | 21.0 | 85 |  | 2.27 | 1.96 | 1.00 | 0 | 382 | 0 |
| 05-buffer-4000 | 98.8 | 97.7 | 99 |  | 1.93 | 1.02 | 1.00 | 0 | 211 | 0 |
| 06-fast-shallow | 494.2 | 479.6 | 97 |  | 1.13 | 2.12 | 1.00 | 0 | 803 | 0 |
| 07-no-priority | 7.4 | 7.4 | 100 |  | 1.29 | 1.11 | 1.00 | 0 | 220 | 2 |
| 08-packet-queue | 7.4 | 7.0 | 95 |  | 2.60 | 1.39 | 1.00 | 0 | 238 | 0 |
| 09-loss-5 | 47.0 | 45.6 | 97 |  | 0.82 | 1.18 | 1.00 | 0 | 212 | 0 |
| 10-data-loss-15 | 24.5 | 18.9 | 77 |  | 0.79 | 1.55 | 1.00 | 0 | 273 | 0 |
| 11-slow-port | 210.0 | 203.8 | 97 |  | 1.23 | 1.05 | 1.00 | 1 | 367 | 0 |
| 12-slow-writer | 1.0 | 1.0 | 99 |  | 1.58 | 1.02 | 1.00 | 73 | 699 | 0 |
| 13-dead-server | 288.3 | 282.6 | 98 |  | 0.31 | 1.02 | 1.00 | 1 | 131 | 0 |
| 14-mixed-sizes | 49.4 | 42.5 |  |  | 2.91 | 1.02 | 0.86 | 2 | 162 | 0 |
| 15-pulses | 988.4 | 800.0 |  |  | 0.59 | 1.05 | 1.00 | 1 | 218 | 0 |
| 16-larkspur-fifth | 16062.1 | 8120.0 |  |  | 0.03 | 1.01 | 1.00 | 99 | 97 | 0 |

Flat out: 95% of the optimum on average, and 77% at worst.

Case 07's two violations are one read of the read-back. Cases 04, 06 and 10 send more bytes than before, and case 10 lost two points, since different racks' repairs are no longer merged.
The stress cases with 128 and 256 writers get 89 and 90%, with no violation. `nack-burst.toml`, cut to 7 s, has 1.72 to 1.74 NACKs a lossy transfer, where it had 1.62.
In a trace of 70 of its NACKs, only five asked for nothing new. One burst takes different pieces from each keeper, probably since their ports' queues differ, so longer waits cannot suppress the rest.
Merging repairs from a writer's load of 0.6, in place of 0.75, changes nothing in case 10.

On the relay, with 32 virtual cores of a busy host, three runs of `flush.toml` sent 1.35, 1.25 and 1.15 bytes a byte, the less the calmer the host was. None had a violation, and the longest wait was 8.1 s.

## Fewer statuses

[The decision](../decisions/fewer-statuses.md) has the steps. At 5cf0f6d6:

| Case | Optimum, MB/s | MB/s | % of optimum | % of fanout | Longest wait, s | Bytes a byte | Jain | Six wide, % | Messages a chunk | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 01-incast | 24.7 | 23.0 | 93 | 96 | 1.99 | 1.03 | 1.00 | 0 | 267 | 0 |
| 02-full-ports | 197.7 | 192.0 | 97 | 102 | 1.88 | 1.03 | 1.00 | 0 | 268 | 0 |
| 03-full-uplinks | 98.8 | 95.2 | 96 | 98 | 1.59 | 1.06 | 1.00 | 0 | 326 | 0 |
| 04-buffer-12 | 24.7 | 20.9 | 85 | 92 | 2.18 | 1.96 | 1.00 | 0 | 374 | 0 |
| 05-buffer-4000 | 98.8 | 97.7 | 99 | 100 | 3.10 | 1.02 | 1.00 | 0 | 204 | 0 |
| 06-fast-shallow | 494.2 | 476.7 | 96 | 98 | 0.75 | 2.13 | 1.00 | 0 | 803 | 0 |
| 07-no-priority | 7.4 | 7.4 | 100 | 304 | 1.26 | 1.14 | 1.00 | 0 | 222 | 0 |
| 08-packet-queue | 7.4 | 7.1 | 96 | 296 | 2.79 | 1.38 | 1.00 | 0 | 232 | 0 |
| 09-loss-5 | 47.0 | 45.5 | 97 | 100 | 0.73 | 1.18 | 1.00 | 0 | 206 | 0 |
| 10-data-loss-15 | 24.5 | 19.0 | 78 | 200 | 0.69 | 1.55 | 1.00 | 0 | 268 | 0 |
| 11-slow-port | 210.0 | 204.0 | 97 | 128 | 1.39 | 1.05 | 1.00 | 1 | 361 | 0 |
| 12-slow-writer | 1.0 | 1.0 | 99 | 330 | 1.84 | 1.02 | 1.00 | 72 | 700 | 0 |
| 13-dead-server | 288.3 | 282.9 | 98 | 138 | 0.31 | 1.02 | 1.00 | 1 | 128 | 0 |
| 14-mixed-sizes | 49.4 | 42.5 |  | 102 | 2.87 | 1.02 | 0.86 | 2 | 156 | 0 |
| 15-pulses | 988.4 | 800.0 |  | 100 | 0.57 | 1.05 | 1.00 | 1 | 214 | 0 |
| 16-larkspur-fifth | 16062.1 | 8108.6 |  | 154 | 0.03 | 1.01 | 1.00 | 100 | 92 | 0 |

Flat out: 95% of the optimum on average, and 78% at worst.

That 78% is rounded up from 77.6. The stress cases with 128 and 256 writers get 88% each, with no violation, and stalling hosts 85%.

**The aim of no wait over 2.5 s is missed in three cases.**

| Case | What its longest waits are | Tried | Longest wait, s |
|---|---|---|---|
| 05 | Not traced. Over eight seeds it is 2.18 s before these changes, 2.55 and 2.18 with parts of them, and 3.10 with all, so it may be chance | | |
| 08, ten seeds | One last repair is lost about seven times, and the waits between tries grow to 300 ms | As it was | 2.79 |
| | | A lone asker's echo follows its repair (31cc2780) | 2.90 |
| | | That, with a backoff of 1.2 for 1.5; with none | 2.66; 2.14 |
| 14, three seeds | A chance burst of 4 MB chunks, which share the ports and end together. An ideal queue, oldest first, would take 0.8 s | As it was | 2.91 |
| | | A writer's weight follows its oldest write's age from 0.5 s, up to eightfold; its square | 2.76; 3.01 |
| | | The square from 0.25 s, up to 64-fold | 3.78 |

None was kept, and only the echo has a commit. The backoff is for data that is only in a long queue, and we did not measure what its removal costs there.

Of the crate's named constants, only one was found to be redundant: the load of a full port had two names. One was added, so the aim of under 100 is still missed by about 50.

## The rate controller's violations

They are of two kinds, going by seed 1 of cases 01, 07 and 08 and of stress case 08. The others were not looked at.

- **`majority-writes`**: a writer waited 4 s with no write settled. That is the transport's doing. It is the only kind in stress case 08
  (125), and there are 11 in case 08. The first ones listed for case 01 are of this kind, in the cold start.
- **`survives` and `reads-answered`**: the final read-back keeps 64 reads open, and over an uplink of 60 Mb/s some are answered `busy` after
  their 5 s. They are all of case 07's and 118 of case 08's. Case 07 has them with priority too, and they come after the load has
  ended, so no controller changes them. The cause was [the reader's hedging](../bugs/transport/bug-hedged-reads-fill-the-link.md).

## What the model gained for these cases

| Key | Why |
|---|---|
| `priority`, `rates_known` | Off is a deployment's default, and workloads could only show the kinder case. Without priority the voters' streams queue with the data too. |
| `uplink_packets`, `data_loss` | The two paths on which the rate controller mistakes the cause of loss. |
| `uplinks` | Real racks have parallel uplinks. Dividing each of case 03's into four takes its goodput from 94% to 71%. |
| `greedy_streams` | The model's streams kept 2 ms queued, where CUBIC fills the buffer. A controller that aims at a short queue may starve beside them. |
| `ecn_kib` | For trying marks as a signal. No node reads them yet, and a switch may not mark multicast at all. |
| `stalled_share`, `stall_ms` | A window must cover the hosts' stalls. A stall starts no new work on any core of a machine; a slice that has begun, of 1 ms at most, finishes. |
