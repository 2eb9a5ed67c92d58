# Why the last new seeds and cases of 0.3.0 failed

At 973ce52a, 9,995 of the 10,000 seeds from 900,000 passed. None of the other five loses a chunk or gives wrong bytes, and all five fail at c3218d3d too.
The code was frozen, so the mends that were tried are in [a patch](../patches/last-seeds.patch), where the variables `M1`, `M2` and `M3` turn them on. [They are in the product now](../bugs/transport/bug-three-mends-of-the-last-seeds.md).

| Seed | Rule | At fault | Cause |
|---|---|---|---|
| 902109 | `reads-answered` | the product | [A stale reply sheds a read](#a-stale-reply-sheds-a-read) |
| 908458 | `reads-answered`, `survives` | the product | The same |
| 901070 | `majority-writes` | the product | [A trial of multicast takes 5 s](#a-trial-of-multicast-takes-5-s) |
| 903735 | `unavailable-has-cause` | the checker | [A retirement is not firm](#a-retirement-is-not-firm) |
| 908136 | `holder-serves` | the checker | [A copy moved with no fault](#a-copy-moved-with-no-fault) |

## A stale reply sheds a read

A reader sheds a fetch that would miss its deadline. It takes the lesser of two estimates: the bytes under way over those that lately came, and the time that the last reply took (`links/src/fetcher/admission.rs`).
The first is far too long for a reader that was nearly idle, and the second is meant to correct it. But the second also counts a reply to a fetch that another holder has long since served.

In 902109 a holder is paused from 1.1 to 7.1 s, and then answers a request for one byte from the start of that pause. The reader has read a little every 0.6 s meanwhile, so the whole wait counts.
At 7.8 s it starts three reads of 140 kB in all, after about 35 kB of late. That makes 4 s, and 5.3 s with the margin, so the third says `busy` after 0.6 ms on an idle network.

In 908458 two holders come back from 5.4 s of loss and do the same, just before the final read-back. That tries each chunk once, so the checker also reports `survives`. The audit shows the record and three good copies.

`M1` counts only replies that are still wanted, and both seeds then pass. It was not tried on a reader whose link is full, which is what shedding is for.

## A trial of multicast takes 5 s

The network has no multicast, and the writers were not told. They use unicast, and once a second a write tries a group. A trial ends only after two strikes, like a first failure, and each strike waits for the keepers and then for the spares.
Each strike also counts as lost questions, which raises the number of tries before a member is silent. A busy writer's other writes bring answers that undo this and show that the servers are there. A writer with one write open has none.

So in 901070 the trials grow from under 2 s to 5 s. The failing write's strikes come 2.5 and 5.0 s after its start, and unicast then stores it in 40 ms. The slow links of that seed had ended by then.

`M2` ends a trial at its first silence, if no member has answered. The seed then passes, and its longest wait falls from 5.2 to 1.8 s.

## A retirement is not firm

In 903735 a run's retirement is committed at 3.00 s, and 6 ms later a cut leaves three voters with the reader, and the other five servers apart. The order cannot become [firm](../../docs/internals/catalogue.md#firm-entries) on three servers of eight.
The voters may neither reveal it nor deny it, so they hold each `locate` in that run for 2 s and say `unavailable`. They say `retired` 23 ms after the cut heals. With the cut at 2.99 or 3.1 s, the workload passes.

That is the documented rule. The checker knows nothing of firm entries, and demands an answer wherever most voters are in reach.

## A copy moved with no fault

In 908136 a chunk is acknowledged on servers 4, 0 and 1, of which two share a rack. At 5.38 s, before any fault, the copy on server 4 moves to the third rack. A later cut leaves the reader with server 4 alone, so `unavailable` is true.
The checker lets a holder off for a move only if a fault can explain it, or if every copy is lost. It should also accept a placement that a call has shown by then, as this reader's `locate` did.

## Disasters

Of the 10,000 `--disasters` seeds from 700,000, 9,996 passed. Three end without a working cluster, and 705505 denies an acknowledged chunk.

| Seed | At fault | Cause |
|---|---|---|
| 702644 | the simulator | Every disk has been wiped, and the simulated operator gives up no last disk, [as in 410926](breaking-the-election.md#seeds-that-end-without-a-working-cluster) |
| 703042, 706544 | the product | [Giving up one disk bars its neighbour](#giving-up-one-disk-bars-its-neighbour). Both fail at c3218d3d too |
| 705505 | the judge, and a gap in the product | [A decision takes effect two recoveries later](#a-decision-takes-effect-two-recoveries-later) |

### Giving up one disk bars its neighbour

A disk is first listed with no name, which is written as 0, and is listed again once it has saved a catalogue. In 703042 the majority is lost 3 ms after server 3 has joined with two empty disks, so both stay listed as 0. Its disk 1 is then wiped.
`recover --lost server:3/disk:1` runs with the authority's key. The signed order names disks by server and name (`giving_up` in `admin/src/recovery/election.rs`), and `listings_without` bars every disk that matches. So it bars disk 0 too, which works and which the warning did not list.

Server 3 is refused and logs that disk 0 is lost for ever. The new log waits for it, and stays shut. A real operator would salvage and empty that disk, but the simulated one empties only what it has named. In 706544 the same befalls disk 1 of server 0, which had been emptied just before the majority was lost.

No write could be acknowledged after server 3 had joined. By our reading, a disk with copies can be unnamed too, if its server has been off since the upgrade that made the first catalogue. Its copies would stay on it for `salvage`. That was not run.
The order should name an unnamed disk by its incarnation. That changes a signed and stored format, and was not tried.

### A decision takes effect two recoveries later

In 705505 a chunk is acknowledged on servers 1, 3 and 5, which then lose power. `recover --lost` names them, and starts from a table that has the record. While they are still away, `--adopt ''` closes the run.
That log and the next keep the record, and `locate` shows it. Then all voters are lost, and a third `recover` starts with no table, with all twelve servers back.
The three holders report their copies, but the marks are older than the decision, so `refuse_mark` answers `Superseded`. The ID is `not-found`. The copies stay on the disks, logged as given up.

The disaster page says that a chunk which returns after a decision comes back only by `salvage`, and the judge means to excuse this. It does not, since `give_up_records` looks only at the `--lost` of the deciding command, which named nobody, and covers only the next log.
But the operator had no sign that this chunk was among those given up, since its record stayed. A decision should either drop the records that have no copy in reach, or name them so that their marks still count. Neither was tried.

## Congestion 1010: small chunks pass each other

It gets 100% of its ceiling and breaks `no-write-starves` 55 times. The busiest writer is offered about 68 MB/s of a cluster's 174, in chunks of 160 kB and 7.6 MB.
Whether a chunk may share a batch is decided when it is started, and here that limit swings around 160 kB. Those that may share pass the large writes, and take about 0.1 s. The others queue behind the large ones, for up to 13 s, and many end as `busy`.

`M3` moves queued chunks to the batcher whenever a batch passes. No promise is then broken, goodput is 174 MB/s against 175, and 941 frames are late against 1,170. It walks the whole queue each time, which a real mend should not.

With all three mends, the 600 seeds from 900,000 pass, and eight congestion cases from 9001 stay within a point. The test suite was not run on them.

## What bounds the worst drawn cases

All three keep every promise. In each an event loop is nearly full, which the ceiling of `scripts/draw-cases` does not foresee. Each figure is one simulated run with fitted costs.

**Congestion 9018** has 1% of loss at MTU 1500, so five in six copies of 250 kB lack a packet. The loops of its six servers are 98% busy, with about four offers for each copy and a status for nearly each offer. No buffer overflows.

**Congestion 9006** has two writers behind an uplink whose buffer holds 0.6 ms. That overflows, they send 1.34 bytes a byte, and their loops are 94% busy. About half of that is spent on packets that the loop sends itself, and not through the lanes. With no uplink it sends next to none.

| Share of the ceiling | 9018 | 9006 |
|---|---|---|
| As drawn | 47% | 62% |
| Processors four times as fast | 97% | 100% |
| MTU 9000 | 84% | 70% |
| Priority for control packets | 48% | 62% |
| No random loss | 87% | |
| Four times the writes in flight | 45% | |
| A buffer of 16 MB | | 93% |

**Facility 9039** is the only one of 40 that loses frames: 95 of 28,911, which are acknowledged later than the buffer of 150 ms allows. All are the busiest writer's.
Its pulses of 100 ms come at 3.5 GB/s, on a link of 3.1, so it has a backlog after each. Repairs and the outages of 10 ms add to that, and its loop is 87% busy over the whole run.
With a writer's link of 100 Gb/s no frame is lost, and with processors twice as fast, 9 are.
