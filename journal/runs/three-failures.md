# The three failures that bite at scale

NACK implosion, congestion collapse and placement log overload: each with its defence, and with the defence switched off.

## The newest figures

These are from the simulator at about commit 1c43595, on two or three seeds. There were no violations.

| Workload | MB/s | `fanout` | p99 in ms | Writer bytes per byte |
|---|---|---|---|---|
| collapse.toml | 181 to 182 | 181 to 182 | 1,082 to 1,104 | 1.07 |
| ... with 1% random loss, for 12 s | 174 to 179 | | 1,185 to 1,272 | 1.6 |
| collapse-with-freezes.toml | 175 to 176 | | 1,309 to 1,812 | 1.74 |
| full-uplink.toml (`wide`: 41.8) | 90 | 91 to 92 | 2,392 to 2,480 | 1.3 |
| slow-receiver.toml | 121 | | 266 | 1.01 |
| writer-bound.toml | 237 | 77 | 744 to 752 | 1.01 |
| nack-burst.toml | 187 to 192 | | 2,330 to 2,496 | 1.08 |

Writers on crowded ports [spend spare room on their own links](../decisions/narrowing.md#what-made-three-cheap) on unicasts. That entry also says how `fanout` could be made faster.

**Two figures are still worse than at commit fcad07b.** On the relay, on a busy machine and cut to 12 s, nack-burst.toml gave 156 and 165 MB/s against 169 and 173, with a p99 of
2.7 to 2.8 s against 2.2 to 2.3. [Jitter in the hosts lowers the ports' limits](../decisions/congestion-control.md#why-nack-bursttoml-is-slower-on-the-relay-and-a-fix-that-we-did-not-keep) there. And 100 Mb/s ports with no `link_mbit` and 3% random loss carried 46 MB/s against 140, which is [now mended](../bugs/transport/bug-78-random-loss-passes-for-overflow.md).

## Earlier figures

The rest of this page is from before the window of writes and the [present congestion controller](../decisions/congestion-control.md).

Every figure is one run. The next section has the relay on a quiet machine. All other relay runs were cut to 4 to 12 s, kept their data in memory, and shared 32 cores with other work (load
55 to 80), so read them as floors. There were no violations unless a row says so. Some runs predate a last change to one
threshold ([the journal](../decisions/rate-control-under-noise.md) has it); the simulator's collapse and uplink rows do not.

```
chunkcast bench workloads/collapse.toml --fabric sim                    # or --dir /dev/shm, for the relay
chunkcast bench workloads/collapse.toml --transport fanout              # or wide
chunkcast bench workloads/collapse.toml --set writers.chunks_per_s=1600 # four times the link ceiling
chunkcast bench workloads/writer-bound.toml --set writers.rate_limit_mbit=200 --set fabric.loss=0.01

cargo build --release -p chunkcast --features chunkcast-wire/plant      # never for production
CHUNKCAST_PLANT=no-rate-control chunkcast bench workloads/collapse.toml --fabric sim --svg chart.svg
```

The other flaws are `no-nack-suppression` and `no-batching`.

## The relay at full length, on a quiet machine

Commit 03a79d3, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each row is `scripts/figures 'NAME --dir /dev/shm'`,
with its option inside the quotes. There were no violations, elections or host drops.

| | Target | MB/s | p50, p99 in ms | Frames lost | Also |
|---|---|---|---|---|---|
| `writer-bound` | 2.4 times `fanout` | 228, 3.0 times | 552, 765 | 0 | 69% narrowed |
| `--transport fanout` | | 75.7 | 1,689, 1,777 | 0 | |
| `collapse` | 95% of `fanout` | 176, 98% | 691, 1,242 | 4 of 6,987 | 0.01% repairs |
| `--transport wide` | 80 | 88.3 | 1,340, 2,497 | 343 of 3,641 | 0.04% repairs |
| `--transport fanout` | 150 | 180 | 680, 1,340 | 1 of 7,311 | 0.07% repairs |
| `slow-receiver` | 90% of the next | 114, 100% | 280, 303 | 0 | no repairs; 128,135 overflow drops |
| `--no-faults` | | 114 | 281, 300 | 0 | |
| `nack-burst` | 2 NACKs, 1.25 repairs | 127 | 1,979, 2,957 | 260 of 512 | 1.28 NACKs a lossy transfer, repair 0.99 of lost bytes, no overflow |

These writers run flat out, so their own queues set the waits, and a frame counts as lost when it waits over 2 s. Jain's index was
0.996 or more, `rate_over_bound` 0.97 or less, and no server passed 52 MiB. `nack-burst` was not run without faults, so it gives no
ratio of p99s.

## Larkspur's size

| | Target | Simulator | Relay |
|---|---|---|---|
| larkspur.toml: frames lost, p99 | 0, 50 ms | 0, 30.3 ms | |
| Writer bytes and disk bytes per byte, narrowed | 1.05, 3.3, 0.1 | 1.012, 3.00, 0.00 | |
| Flat out for 1 s, against `fanout` | 2 times | 63.4 / 26.0 GB/s = 2.44 | |
| writer-bound.toml, against `fanout` | 2.4 times | 232.6 / 76.6 MB/s = 3.04 | 3.0, quiet |
| At 200 Mb/s with 1% loss: `rate_over_bound` | 1 | | 0.91 |

Simulated waits hold no processor time. writer-bound.toml narrows 42% of its writes in the simulator and 74% on the relay, as
four writers six wide fill 24 of its 36 ports.

## NACK implosion

Only keepers ask, after a random wait, and the writer's echo silences the rest ([transfer.md](../../docs/internals/transfer.md#repair)).

| | NACKs per lossy transfer | Repair ÷ lost bytes | Overflow drops | p99 |
|---|---|---|---|---|
| Target | 2 | 1.25 | a tenth of those injected | 1.5 times calm |
| larkspur-burst.toml, simulator | 1.12 | 0.87 | 0 | 31.8 ms, calm 30.0 |
| ... undefended | 4.22 | 3.93 | 0 | 33.9 ms |
| nack-burst.toml, simulator | 1.46 | 0.96 | 0 | |
| ... undefended | 4.27 | 3.46 | 0 | |
| nack-burst.toml, relay | 1.34 | 1.0 | 0 | |
| ... undefended | 4.79 | 4.5 | 0 | |

Undefended, NACKs and repairs miss their targets, but no buffer overflows: groups are only six wide, and repairs still obey
credit and the rate bound. `crates/transfer/tests/receiver.rs` holds one group of 200 receivers to five NACKs on average.

| Defended | Undefended |
|---|---|
| ![larkspur-burst](plots/nack-defended.svg) | ![larkspur-burst without suppression](plots/nack-undefended.svg) |

## Congestion collapse

Each server shares its port out among its writers ([transfer.md](../../docs/internals/transfer.md#credit)). Goodput is in MB/s, and the percentages
are repairs among the bytes sent.

| | Target | Simulator | Relay |
|---|---|---|---|
| collapse.toml, `wide` | 80 | 88.6 | 88.3, quiet |
| `fanout` | 150 | 182.8 | 180, quiet |
| Default | 95% of `fanout` | 175.9 | 176, quiet; 174.5, 0.4% |
| Twice the ceiling offered | 90% of the peak, 5% | 175.2, under 0.1% | 166.5, 1.2% |
| Four times | 90% of the peak, 5% | 176.2, under 0.1% | 176.4, 0.6% |
| Default with 1% random loss | | 171.8 | |
| Default, undefended | | 108.4, 82% | 117.1, 57% |
| slow-receiver.toml with `--no-faults` | | 118.4 | 103 |
| With the fault: default, `wide` | 90% of that | 118.4, 118.4 | 101, 103 |
| slow-leader.toml | 90% of that | 118.4 | 99 |
| full-uplink.toml, default | 95% of `fanout`, 5% | 85.9, 3.2% | 82.4, 3.7% |
| `fanout` | 75, 5% | 87.7, 2.0% | |
| `wide` | 40, 5% | **39.3**, 2.7% | |
| Four times the ceiling offered | 90% of the peak, 5% | 86.0, 3.3% | |

Under overload the excess waited in its writers. Jain's index was 0.98 or more, `rate_over_bound` 0.54 or less, there was no
election, and no server passed 36 MiB. The undefended writers ignore credit, but keep their rate bound and still narrow.

| Defended | Undefended |
|---|---|
| ![collapse](plots/collapse-defended.svg) | ![collapse without rate control](plots/collapse-undefended.svg) |

**Misses and limits.**

- collapse.toml with four links slowed to a tenth loses about 9% of its frames, with a p99 near 4.3 s (simulator).
- Six wide behind a full uplink reaches 79% of the ceiling, not 80%. The buffer holds about eight packets for each uplink, so
  more load means more repairs: 41.3 MB/s cost 5% and starved two writers.
- With uplinks half as fast (200 Mb/s), repairs were 4%, and under `fanout` one writer's first write took 4.3 s, which the
  checker counts as a violation.
- With four writers on slow-receiver.toml, narrowing carries 237 MB/s in the simulator, and 183 to 186 with the slow server.
  That is 78%, where five ports of six allow 83%, and it takes about 1.5 writer bytes per byte.
- Offered five times what 20 Mb/s links between voters were seen to carry, the log nearly stops
  ([the journal](../decisions/log-overload.md)).

## Placement log overload

Claims travel and commit in batches, and writers get `busy` when the log falls behind. [log.md](log.md) has the figures.

With one entry and one fsync for each claim, the simulated log falls behind at only 900 writes a second: p99 goes from 7.4 ms to
1,039 ms within two seconds. Undefended runs at 1,500 a second and above had not ended after minutes, and were stopped.

```
chunkcast bench workloads/log-overload.toml --fabric sim --no-faults --set duration_s=2 --set warmup_s=0 \
    --set writers.chunks_per_s=900 --set readers.count=0 --set readers.reads_per_s=0
```

| Defended | Undefended |
|---|---|
| ![the log at 900 writes a second](plots/log-defended.svg) | ![the same without batching](plots/log-undefended.svg) |

## How far the simulator is from the relay

| | Simulator | Relay, quiet | Relay ÷ simulator |
|---|---|---|---|
| collapse.toml: MB/s | 175.9 | 176 | 1.00 |
| p50, p99 in ms | 696, 1,234 | 691, 1,242 | 0.99, 1.01 |
| Repairs | 0.01% | 0.01% | |
| writer-bound.toml: MB/s | 232.6 | 228 | 0.98 |
| p50, p99 in ms | 547, 751 | 552, 765 | 1.01, 1.02 |
| nack-burst.toml: MB/s | 189 | 127 | 0.67 |

They agree where links are the limit. Real processes stall, which bunches packets into overflow and leaves a writer's link idle.
On a busy machine nack-burst.toml made 92 MB/s: 204 servers that wake for 1,500-byte packets ran out of processor, which the
simulator does not model. We did not look for the cause of the gap that is left on the quiet one.
