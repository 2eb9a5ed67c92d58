# Rate control outside its own harness

[credit.md](credit.md) tuned the control law on one harness. This is what the whole simulator and real processes showed.
Figures are single runs, of the simulator unless they say otherwise. The machine was badly overloaded for all relay runs.
[../journal/runs/three-failures.md](../runs/three-failures.md) has the final figures.

## A slow port was forgotten

slow-receiver.toml gave 106 MB/s against 118.8, and one write took 4.4 s. The writer does not wait for the slow server, so
its data queued for 84 ms and came after the release. Such packets were not sampled: 28 of 2,383 samples showed loss, on a
port that lost nine tenths. Its capacity crept back, and the writer waited for it again. Gaps now count after the release
too, and a narrowed write that meets a slow member starts afresh: 118.4 on four seeds.

## Stalls bunch packets

On the relay, a 62.5 MB/s port showed samples of 340 to 570 MB/s for 0.3 ms, each "congested", whenever a relay thread
caught up. Kernel timestamps do not cover that. A sample now outlasts the bunching.

- First we made it last twice the *longest delay*. With 5 ms of jitter, writer-bound went from 210 to 221.5 MB/s (with
  the other changes here). But a growing queue then kept its own sample open, and ports of unknown rate overflowed.
- Now it lasts twice what a packet *gained on an earlier one*, which a growing queue never causes.

## Random loss on a busy port

Loss counts as overflow if it exceeds that of samples without a queue, but a busy port has no such samples.

| collapse.toml with 1% loss | MB/s |
|---|---|
| Before | 119 |
| With the belief in random loss fading (below) | 93 |
| And ebbs of the queue count as no queue, if the port is over half full | 158 |

Upstream the ebbs tell nothing, as a port sees a loss some 60 ms after it happened. Allowing them from 30% load raised
repairs behind an uplink from 49 to 64 MB. Half was still too low for a port of known rate:

| Ebbs count above | 50% of the link | 65% (kept) | 75% |
|---|---|---|---|
| collapse.toml with 1% loss, MB/s | 173 | 172 | 148 |
| full-uplink.toml six wide: MB/s, repairs in MB, violations | 41.3, 49, 2 | 39.3, 24, 0 | 38.2, 23, 0 |

A port of unknown rate keeps half of the most that it has carried. At 65% the harness's uplink test missed its goodput.

## A full uplink

Eight jumbo packets of buffer and a hundred paced flows: loss comes long before a queue stands. With `uplink_mbit=200` on
collapse.toml, repairs were 5 to 6% of the bytes sent, and some writers had no answer for 6.5 s.

| Tried | Result |
|---|---|
| No growth while loss is high | Repairs 41 → 22 MB, but 39 → 34 MB/s and writes of 13 s. Ports drift apart and a transfer obeys the lowest. |
| Allow a shorter queue after each overflow | Repairs 36 → 27 MB, but six wide on collapse.toml fell from 87 to 80 MB/s on the harness. Dropped. |
| Judge by mean delay after an overflow | 27 → 23 MB. Not kept, as noise is all in the mean. |
| Let the belief in random loss fade (kept) | Six wide, 29 → 21 MB. A port that took its cold start for a bad cable had ignored 3% of loss. |
| Start shares at a quarter (kept) | Six wide, 20 → 13 MB. Two fifths of all drops had been in the first second. |

A cut to twice a sample's rate had also taken an idle port from 48 to 3.5 MB/s on one chance loss. It now halves at most.

## Cold starts and the gap to fanout

Each writer opened four transfers six wide before it knew any load. Starting with one took overflow drops on collapse.toml
from 1,110 to 99. Sending at most two for good costs 8% there, so four stays the limit.

The default transport had 95.3% of fanout's goodput, as a multicast goes at the pace of the fullest of three ports. Eight
groups to choose from gave 2 to 4 MB/s more. Weighting the fullest port, or changing how fast reports fade, gave nothing.
Aiming at 98% load gave some more, but overflowed ports of unknown rate.

## Small packets

At an MTU of 1,500 a slow pace sent one or two packets at a time, and nack-burst.toml cost 150 CPU seconds a GB. Bursts of
9 kB, and a relay that joins what has piled up, are the answer so far: back to back on the relay, the bursts took it from 55 to
85 MB/s. The simulator gives 188. Servers are still woken for nearly every packet.

## Still weak

At 20% random loss with stalling processes, rates are still cut now and then. Behind an uplink the margin on repairs is thin.
