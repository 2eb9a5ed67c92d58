# On a few heavy seeds a writer waits for seconds (open)

**How it showed.** At af8cc1d, 9,990 of the 10,000 heavy seeds from 12,000,000 passed. Three failed for [a reader](bug-overloaded-reader-is-told-unavailable.md). The other seven broke `majority-writes`:
a writer has nothing settled for 4 to 12 s. No chunk is lost and no answer is wrong.

| Seeds | Cause | |
|---|---|---|
| 12000580 | [Another writer's queue put off repairs](bug-anothers-queue-delays-repairs.md). | fixed |
| 12002898 | [A keeper that crawled was never replaced](bug-crawling-keeper-paces-its-group.md). | fixed |
| 12002512, 12009107, 12009350 | [Loss and reordering passed for overflow](bug-many-writers-on-a-lossy-path.md). | fixed |
| 12003929 | 64 writers on three starved servers. A server whose claims are backed up says `busy`, and takes whoever asks first when it has room again. One writer is refused four times in a row, for chunks that the other two servers hold already. | open |
| 12006166 | An outage leaves 88 MB waiting, to be sent six wide over ports of 100 Mb/s that lose 5%. | open |

The last is near what the links carry, but not beyond it. A port delivers 11.9 MB/s, and two of the nine are dead for the first 2.6 s. So 6 × 88 MB need at least 5.5 s, before any repair or healing.
The checker allows 6.9 s from the end of the outage, and the writes take 7.9 to 8.2. Writers share each port equally, so all the large chunks end together, at the very end.

**Tried.** For 12003929, a busy server admitted one transfer of a writer that it had refused a second before, if others had got in since. That seed then passed, but its workload failed on 7 of seeds 1 to 32, against 2 without. It was dropped.

[Fewer writes at once in a crowd](bug-flushing-writers-settle-nothing.md) changed little here. The workloads of 11000726, 16000500 and 12006166 failed on 1, 5 and 1 of 8 seeds, with it and without.
Making transfers take turns at every busy port as well gave 1, 5 and 0, with longest waits that were no shorter. That was dropped.

With the first two fixes, seed 13001420 failed, and it had passed before. Its workload failed about as often with them as without (6 and 7 of 16 seeds), and showed the same low estimates. The seed passes since ec3dd85; the others of its workload were not run again.

At 7589fd6, 1,498 of the 1,500 seeds from 16,000,000 passed. One failure was [the checker's](../placement/bug-drained-chunk-that-was-retired.md). Seed 16000500 is like 12006166, and fails on 97fe7f1 too: in 4 s, 64 writers offer 169 MB to eight ports of 100 Mb/s.
Three copies alone need 5.3 s, and two transfers in five go six wide. A writer's share of a port falls to 0.5 MB/s, so a chunk of 4 MB takes 8 s.
A writer spends its share of a port on its oldest write. So a chunk of 3 kB that needed some of the same ports was not sent for those 8 s, while later ones went to other servers, which breaks `no-write-starves`. No fix was tried.

At 02851ec, 9,995 of the 10,000 heavy seeds from 17,000,000 passed. Four broke `majority-writes`. Seed 17000474 was [a writer's pause](bug-unconfirmed-repairs-after-a-pause.md), and is fixed. The other three still fail, and of those only 17009116 fails on 97fe7f1. They are sorted by their reports, without a trace:

| Seed | Like | Its workload on seeds 1 to 16, without its hazards |
|---|---|---|
| 17003439 | 12006166. 64 writers send three unicast copies over ports of 100 Mb/s that lose 5%, and one waits 4.1 s. | 3 fail, and 4 on 97fe7f1 |
| 17003701 | 12003929. 32 writers overload starved servers, which say `busy` 989 times, and one waits 5.0 s. | none fails on either |
| 17009116 | [A crawling keeper](bug-crawling-keeper-paces-its-group.md), probably. Five hosts' links crawl for 23 s with 5% loss, and the one writer waits 5.0 s (9.6 s on 97fe7f1). | not run |

The fifth, 17009631, breaks `no-majority-has-cause`, here and on 97fe7f1. One of four voters was wiped and unseated, and then another was paused. [Three that have been four need all three](../consensus/bug-reseating-leaves-two-a-majority.md),
so `no-majority` was true. The checker takes two of the three for a majority. It was not changed.

At 8 to 10% loss with chunks of 4 MB, while one writer has a slow link, another now and then waits 4.1 to 5.7 s. That showed in 3 of 20 runs on real processes and 17 of 240 simulated ones, before and after 2a97aa9 alike. It was not traced, and has no test of its own.

**Tests.** `dozens_of_writers_with_large_chunks_on_slow_ports_wait_under_four_seconds` and `no_writer_of_the_slowest_heavy_seeds_waits_four_seconds` in lab/sim/tests/seeds.rs, which CI expects to fail.
Since commits take one more round trip, 12003929 and 12006166 pass, by chance. So the second test goes on to run their workloads with other seeds.
