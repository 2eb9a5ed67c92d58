# Forwarding, upgrades and lost racks on up to 96 separate servers

## The questions

Today's transport has run only on one machine and in the simulator. There all hosts share a kernel, a clock and their cores, no packet crosses a real
interface with a real queue, and no power cut drops a page cache. 32 cores cannot give 96 servers two cores each. So these questions remain:

1. **Does forwarding keep a writer's link at one copy between real hosts?** Compare it with `--transport fanout`, with the writers' links capped, by the interfaces' own counters. It needs 12 servers and 2 writers.
2. **Does goodput grow with the number of servers?** It needs three sizes, 12, 48 and the target's 96, and one small run on a network whose MTU is 1500.
3. **Do an upgrade, a lost rack, power cuts or partitions cost frames or break a promise,** at three quarters of the peak? Twelve servers in six racks answer that. Only the lost rack is repeated at 96, where eight servers go at once and seven vote.

For each figure: how well does the simulator predict it?

## The method

Each server had a virtual machine of 2 cores, and each writer one of 4, with three copies on ext4 and no multicast. The network is tunnelled through the machines' own cores.
Hosts took up to 2.5 of a writer's cores and 1.4 of a server's away, and that changed from minute to minute. So these figures compare builds and sizes, and say nothing of real hardware.

Flat out means `scripts/machines flat-out --writers-per-machine 1 --set writers.in_flight=32`, with chunks of 4 MB, an `mtu` of 9000 and one writer for six servers. Slashes separate runs.
*TCP* is what plain streams carried along chains of three of the same machines, with no disk, hash or cipher.
The simulator had the same links, 2 cores a machine, a round trip of 2 ms, no priority class and no configured rates. It ran c3218d3d, but for the rack of 96.

*Before* is c3218d3d. *After* has [the mend for spikes of delay](../decisions/spikes-of-delay.md) that these runs led to. At 12 servers that is 9f74d042. At 96 servers and at an MTU of 1500, it is c32d183c with the mend and 39a22195.
No run broke a promise, and every acknowledged chunk was read back. All runs together took 108 core-hours.

## One copy on the writer's link

Two writers had 500 Mb/s each and 8 writes open, before the mend. Bytes are those that the interfaces counted, for each acknowledged byte.

| Transport | MB/s | Simulated | Writers sent | Simulated | Servers received, and sent |
|---|---|---|---|---|---|
| `forward` | 110 / 102 / 107 | 124 | 1.016 to 1.020 | 1.018 | 3.05 and 2.03 |
| `fanout` | 38 / 40 / 38 | 41 | 3.04 to 3.06 | 3.04 | 3.04 and 0.01 |

**Forwarding keeps the link at one copy.** In every run of the next table, up to 96 servers, writers sent 1.01 to 1.04 bytes for each byte.

## Three sizes

Servers' links were capped at 1 Gb/s, which allows 41 MB/s for each server. Writers' were capped at 3 Gb/s, except in the second row, whose machines were others.

| Servers | Before, MB/s | After | TCP | Simulated |
|---|---|---|---|---|
| 12 | 313 / 333 / 322 | | 472 | 466 |
| 12, in turn | 358 / 362 / 365 | 424 / 429 / 428 | 485 | 466 |
| 12, whose writers' machines had half of their time taken away | 164 / 165 / 182 | | 345 / 385 | 466 |
| 48 | 892 / 777 / 731 | | 1,781 | 1,673 |
| 96 | 1,776 / 2,047 / 1,774 | 2,532 / 2,606 | 3,682 | 3,145 |

**Goodput grows with the servers, but less than in proportion.** Each took 27, 16 and 19 MB/s before. Afterwards each took 36 at 12 servers and 27 at 96.
The larger clusters had more machines that stalled, and a chain goes at the pace of its slowest member. The simulator falls too, from 39 to 33 MB/s.

It was 1.3 to 2.8 times too high before the mend, and 1.1 to 1.2 times afterwards. With no caps, twelve servers took 331 / 418 / 350 MB/s and TCP 416, where it says 2,076: it knows nothing of a tunnel's cost.

### An MTU of 1500

Twelve servers had no caps, and each writer had 12 writes open. Their processors were the limit.

| | MB/s | Writers sent, for each byte |
|---|---|---|
| Before | 380 / 361 | 1.08 |
| After | 377 / 351 | 1.10 / 1.13 |
| After, with `mtu = 9000` by mistake | 381 | 1.05 |
| TCP | 440 | |
| Simulated | 1,712 | 1.07 |

With the wrong `mtu`, the kernel sent fragments, and the servers' logs said to check the setting. This network passes fragments, and a switch that drops large frames was not tried.

## Faults at three quarters of the peak

Half of the chunks had 4 MB, a fifth 1.2 MB, a tenth 120 kB and a fifth 8 kB, with 1% of retries and 0.5% of conflicts. `repair_after` was 10 s.
Twelve servers in six racks, at 1 Gb/s, took 372 MB/s flat out from four writers, and were offered 279. After the mend they got the same load, which is 65% of their new peak of 428.
Readers asked for a fifth as many chunks, the newest. Wherever writes waited, many of those were not there yet, so the load of reads was light.

Every frame was acknowledged and read back, and each audit found exactly three good copies of it. `check` found **no violation** in any run. The table counts the frames that were over 2 s late.

| Fault | Frames | Before: late, and the longest wait | After | Simulated |
|---|---|---|---|---|
| An upgrade to the made-up next version, a rack every 4 s, with old and new writers, and `finish` | 3,968 | 0; 0.95 s | 0; 0.83 s | 0; 0.32 s, for restarts alone |
| The leader's rack is lost for good, and rebuilt under load | 4,960 | **624**; 3.8 s | 0; 0.84 s | 0; 0.35 s, for any rack |
| The same at 96 servers in 12 racks, offered 1,930 MB/s. Eight machines were destroyed | 34,240 | | 0; 1.6 s, but see below | 0; 0.66 s |
| One run through the page cache, with these five in turn: | 5,456 | 600 | 606 | 248 |
| Two racks with two voters are cut off for 4 s | | 0; 1.9 s | 0; 1.7 s | |
| The leader's rack loses power for 3 s | | 0; 1.2 s | 0; 0.8 s | |
| What a rack sends is lost for 4 s | | 0; 1.1 s | 0; 0.8 s | |
| A writer and a rack are cut off for 3 s | | 80, all that writer's; 4.0 s | 70, likewise; 5.0 s | |
| Every server loses power for 2 s | | 520; 5.6 s | 536; 6.3 s | 3.9 s |

The last two must cost frames, as those writers had no majority for longer than their buffer. Two other results were failures:

- **Before the mend, the lost rack was an overload.** Ten servers had to carry nine tenths of their peak beside the rebuilding, and the backlog grew to the end. The first variant of the mend already passed that test on the same machines, with a longest wait of 1.4 s.
- **The first upgrade had 126 of 3,712 frames late,** by up to 2.6 s. It had two writers, no caps and 261 MB/s. All were frames of one writer, whose machine had 2.3 of its 4 cores taken away and could send no more than its part of the load.
  Its longest waits came after the upgrade had ended. The table's run has four other machines for writers, so it is no proof that this case is mended.

At 96 servers, three frames were late by up to 0.07 s in the load's first three seconds, before the fault. A cold cluster took a quarter of the load in its first second.

## Hints

- Sample `stolen cores` first, and run plain TCP beside each size. Without both, a weakness of the product cannot be told from one of the machines.
- Run two builds in turn. The same build moved by 40% within minutes.
- Cap the links below what the machines can carry, or the simulator has nothing to predict.
- Drawn case `congestion-1010` was seen on the way to break `no-write-starves`, with 40 writes of about 10 s, at c3218d3d. It was not traced.
