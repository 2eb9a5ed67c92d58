# Hedged reads filled the reader's link

**How it showed.** Cases 07 and 08 of [the matrix](../../runs/congestion-matrix.md) each had over 1,200 violations of `survives` in three seeds. The read-back asks for 64 chunks of 250,000 bytes
at once, which take the uplink 2.1 s, and most were answered `busy` after 5 s. We had put that down to the read-back. It was the product.

**Cause.** Only replies of 256 KiB or more measured the link. So after 150 ms every holder seemed silent, each chunk was asked of all three, and the link carried 6.4 s of bytes for each 5 s timeout.

**Fix**, in `links/src/fetcher.rs`. Each row adds to the one before. Figures are violations a run.

| Change | Case 07 | Case 08 |
|---|---|---|
| None | 485 | 545 |
| The wait follows small replies that no hedge has beaten, and no hedge goes to a silent holder | 0 | 34 to 54 |
| A hedge goes only to a holder that is idle, or has replied since the read was sent | 0 | 10 |
| A holder whose reply comes first is no longer avoided | | 0 on eight seeds |

After the first, all hedges went to whichever holder fell silent last. After the second, five of eight holders were avoided for 2 s, and the others' queues grew to 22 replies.
The read-back now gets 7.2 of the link's 7.4 MB/s. The test is `hedged_reads_do_not_overload_a_slow_uplink`.

**A pile of hedges.** At 3b06448a, one read in 24 seeds of case 07 ended as `busy`, on seed 2.
As the uplink's queue built up, the holders seemed to fall silent one after another. The last took 16 hedges, and owed 24 replies. The others were now avoided, so a new read went behind those, at about 0.27 s each.
A hedge now joins no queue that, going by the time since its last reply, takes longer than the read has waited. Cases 07 and 08 have no violation on seeds 1 to 3. The test is `no_read_waits_behind_a_pile_of_hedges`.
