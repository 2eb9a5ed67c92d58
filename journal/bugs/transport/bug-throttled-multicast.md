# Under storm control, a writer flooded its link with repairs

## How it showed

`scripts/repro/transport/multicast-throttled`: the switch passes only so much of a writer's multicast. At 10 Mb/s, ten frames of 4 MB were all late, and the writer sent 6 GB for them.
At 1 Mb/s, a single `put` failed after 10 s. With `--transport fanout` none was late.

After a first fix, in the switch model, writes still took up to 4.4 s if the switch passed half of the load, and up to 14 s if it throttled only the ports of three servers of eight.

## Cause

Storm control drops packets and builds no queue, so the servers took the loss for the path's own and did not lower the pace enough. Some pieces got through, so no member was
[deaf](bug-75-deaf-to-data.md), and the writer repaired for as long as it took.

The first fix judged only whole groups. And any write that got through, at whatever cost, turned the writer back to groups.

## Fix

A transfer to a group is *throttled* once its repairs have cost more than unicast would: they have gone on for 250 ms, outnumber the pieces sent, and are over three times what the best member has.
The write starts afresh by unicast, and the writer stays with that as in bug 75. The other writes under way that have needed repairs follow at once. Without that, 3 seeds of 40 still had late writes.

A single keeper of which the same is true, while another member is whole, is dropped and avoided as a deaf one is. A write that gets through, but after 250 ms of repairs that came to over two more copies,
also turns the writer to unicast. A write whose repairs outnumber its pieces does not turn it back.

## Cost

A path that loses over three quarters of all data, unicast too, gets three copies for a second or more. Each trial of a group wastes up to a second of one write. No format changed.

Only repairs to the whole group count toward those copies: with all of them, a path that lost 30% at random went to unicast and fell behind. Such a path still turns to it for a moment on 1 seed of 4.
A sound spare that has just been made a keeper may be dropped for the repairs of the one before it, and is then avoided for 2 s.

## It came back with the clocked window

The one judge replaced those rules with a single test: a member has *stalled* if three windows in a row are lost. The tests' storm control passes a quota in each tenth of a second, and then nothing, so members stall and the tests passed.
The kernel's is a token bucket. It passes a piece every few milliseconds, which ends the stall and opens a whole window, of which again one piece arrives. The script does not run in CI, so this showed only when all of `scripts/repro` was run.

The judge now also calls a keeper deaf that lacks data after 250 ms, once repairs to the group have come to three times the pieces sent. A port with a crowd is excepted, as for stalls.

| Build | Late, of the script's 80 frames | Sent for 320 MB |
|---|---|---|
| f7c1d65 | 0 | 2.4 GB |
| 33c2cdb5, in two runs | 16; 11 | 9.0; 12.8 GB |
| With the fix, in three runs | 0 | 2.1 to 2.2 GB |

`a_writer_turns_to_unicast_while_multicast_only_trickles` models the bucket. It failed on all four seeds before the fix. Every figure of the 16 cases of [the congestion matrix](../../runs/congestion-matrix.md) is the same with it.

Someone who had not written the rule then ran the transfer's test network with and without it, in 85 settings on three seeds each:

| Settings | Runs | With the rule |
|---|---|---|
| Random loss of 5 to 30%, congested ports with small buffers, reordering on long paths, stalling processes | 75 | The same waits, bytes and share of unicast in every run |
| 50 to 90% of all data lost, on some ports or all | 96 | The same, but for one longest wait: 559 ms for 592 |
| A piece by multicast every 3 ms, on some ports or all | 84 | No longest wait grew, but in two runs: by 2 ms, and from 2.0 to 3.2 s with 200 kB chunks on links of 100 Mb/s |

The count of repairs is the group's, so a sound keeper that lacks a piece at that moment can be dropped for another's repairs. That costs a stand-in and 2 s of avoidance. It was not seen to do harm.

## A write never ended at 70% loss

With or without that rule, a lone write of 4 MB did not end in 300 s if every port lost 70% of all data. Three windows in a row are then often lost by chance, so every keeper was called deaf before it was whole, by unicast too, and its stand-in began again: 1,900 times.
A member that gains pieces by unicast is now never deaf. The write takes 6 to 14 s, and under 30 s at 80%. `a_large_write_ends_although_every_port_loses_most_data` shows it.

## Still open

With four ports of eight throttled, one seed of three still had a write of 7.1 s, down from 10.8 s.

Writes also fell behind where three copies overfilled the writer's link. The writer now falls back to [a chain](../../decisions/each-byte-once.md), and sends one.
A writer with no bound that fills two thirds of its link may be slow to recover once multicast works again. After 3 s of lost data, 41 to 62 of its 240 writes were late in seven runs, and 138 in one on crowded cores.
Excusing a trial's lost window while unicast loses windows too showed no gain on such cores, and was dropped.
`status` and `doctor` send too little to meet the limit, so keep storm control off as [deploy.md](../../../docs/operate/deploy.md) says.

## Test

`a_writer_turns_to_unicast_while_multicast_is_throttled` and the other tests with `throttle` in their names in `crates/transfer/tests/network/deafness.rs`, and the script, which needs root.

## With chains

`scripts/repro/transport/multicast-throttled` failed once in three whole runs of CI since writers fall back to chains. At 1,250 kB/s, 3 of 16 frames were over 2 s late, on a machine with other loads beside CI.
Twelve further loads at that limit had no late frame. So 14 copies of the case ran at once on six cores, beside a compiler, with a trace of the writer. 12 runs of 42 failed, for two reasons.

| What the trace showed | Cause | Fix |
|---|---|---|
| Four of the five worst writes left their group after 1.4 to 2.1 s, and not after 0.25 s. Sound members were called deaf one by one | The rule for a throttle waited for 200 times the delay of an answer, up to 2 s. That is meant for data in the queue of a very slow link. A busy host delays answers by 10 ms too | The rule waits 250 ms. Data that only waits in a queue draws no repairs |
| The fifth went by a chain, and took 3 s | The loss had cut three servers' shares to between 84 and 770 kB/s. A server forgets loss by the count of packets, so they stayed there for 2 s. The other three had been called deaf | The first fix removes the wrong deafness. The slow return of a share is open |

`slow_answers_do_not_hide_that_multicast_only_trickles` freezes the servers for half of every 20 ms. Its longest write took 0.9 to 1.3 s on twelve seeds before the fix, and 0.3 s after it.
Random stalls and jitter, which were tried first, showed no difference. On quiet cores no write of 48 loads took over 0.34 s, and 0.39 s before.

Ending a trial as soon as its repairs outnumber its pieces cut the bytes sent from 215 to 160 MB a load, and no wait. It was dropped, since a path with random loss would then never get back to groups.

## Chance decided whether a write ended at 80% loss

An unrelated change moved the seeds on which `a_large_write_ends_although_every_port_loses_most_data` fails. It had failed on 3 of 16 all along, and CI runs the first 8.

| Rule | Seeds that fail | Longest write |
|---|---|---|
| A member by unicast is deaf after 3 s with no gain. It was dismissed by chance, with up to 400 of 450 pieces | 3 of 16 | over 60 s |
| The pause may also last as long as its pieces took to come | 12 of 100. A chain passes 3% of the pieces at 70% loss, and only such a dismissal had made the write leave it | over 60 s |
| And a member of a chain that has stalled for 1.5 s in all is deaf, although it gains | 0 of 100 | 23 s at 70%, 46 s at 80% |
