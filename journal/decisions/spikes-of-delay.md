# Spikes of delay are no queue

## The problem

[On separate machines](../runs/forwarding-on-separate-machines.md), twelve servers with links of 1 Gb/s took 165 to 350 MB/s. Plain TCP along chains of three carried 345 to 474 there, and the simulator said 466.
At 48 and 96 servers we had half of TCP's figure. Hardly a packet was lost.

A trace of one port's runs showed why. An idle round trip took 1.2 ms at least, 2 to 6 in the median and 10 to 15 at p99, since hosts and tunnels stall where no stamp of the kernel sees it.
The law priced those delays as a queue, and the pace was stretched by them too. The tolerated queue shrinks with the root of the window, so the window settled where that equals the noise: at shares of 20 to 70 MB/s.
A writer's eight transfers then each went at the least of three such shares.

## The decision

A spike ends by itself, and its last packets have hardly waited. A standing queue delays them all. So a writer's queueing is the least of a recent span, as in CoDel and Copa (`receiver/spikes.rs`).
The span is 24 times the control packets' mean lateness beyond 1 ms. Below that jitter, behind a shallow buffer, or from 1% of loss on, nothing changes.

## The options

Figures are MB/s on virtual machines, and slashes separate runs. The machines' noise drifts: the unchanged law took 731 to 1,036 at 48 servers within six minutes. So only runs made in turn are compared.

| Option | 12 servers, 2 writers | 48 servers | 96 servers | |
|---|---|---|---|---|
| The writers' machines stall most: as it was | 202 | | | |
| 16 more transfers for each writer | 325 | | | It hides the cause. |
| Grants that last 30 ms | 277 | | | |
| 10 ms taken off all queueing | 354 | | | It blinds the law on any real switch. |
| Quieter machines: as it was | 325 / 331 | 1,036 | 1,960 / 2,133 | |
| 8 more transfers for each writer, and 16 at 48 servers | 365 | 1,108 | | |
| 30 ms taken off all queueing | | 1,404 | | This shows what is left to gain. |
| The least of one round trip, on every path | 374 / 386 | | | |
| The least of three, and of six at 48 servers | 398 / 399 | 1,248 | | See below. |
| The least of 8 times the jitter beyond 1 ms | | | 2,334 / 2,256 | |
| **The least of 24 times that** | | | **2,532 / 2,606** | Chosen. Longer spans were not tried. |

With the chosen rule and the other changes up to 9f74d042, twelve servers took 424 / 429 / 428, in turn with 358 / 362 / 365 at c3218d3d.
With four writers, twelve servers gained only 4% from the least of two round trips (362 / 367 against 373 / 385), as their machines were nearly out of processor time.

**On every path,** that span cost little, but it did cost. Congestion cases 1001 to 1024 fell from 95.4% to 95.2%, and facility case 5008 lost 0.1% of its frames where it had lost 0.0%.
A switch's queue is over in less time than a host's stall, so the span now follows the jitter. [The patch](../patches/least-queueing-on-every-path.patch) has that variant, the other trials and the trace.

With the chosen rule, congestion cases 1025 to 1044 each keep their share to the percent. The simulator shows the weakness too, once it is given such jitter. These are twelve servers at 1 Gb/s, one run each:

| `fabric.jitter_us` | 0 | 2,000 | 5,000 | 10,000 | 15,000 |
|---|---|---|---|---|---|
| Before, MB/s | 465 | 444 | 432 | 231 | 143 |
| After | 485 | 473 | 442 | 336 | 257 |

## What it costs

A true queue is seen later. With no priority class and a round trip of 2 ms, offers wait in the queue too, which counts as jitter: p99 rose from 644 to 714 ms in the first column.
Offers' waits in a starved host's socket count as jitter too, so the rule also acts on a full machine. In one such simulated outage, the backlog cleared in a mean of 4.8 s on seven seeds, and in 4.7 s with the rule. It was not timed alone on real processes there.
Under 15 ms of jitter, writers sent 1.07 bytes for each byte, against 1.03.
Where the machines' processors were the limit, at an MTU of 1500 and with no caps, it gained nothing (380 / 361 against 377 / 351 MB/s), and writers sent 1.10 to 1.13 bytes a byte against 1.08. Other changes lie between those two builds.

## What is left

- At 96 servers goodput is 70% of TCP's, where it was 56%. A stall of a writer's own host still slows that port for all writers.
- A cold start is slow on such paths. In its first second, the cluster of 96 took a quarter of its later rate.
- The simulator's jitter keeps packets in order and is drawn for each, so it has no long stalls of the network. Drawn cases have far too little jitter to show any of this.
