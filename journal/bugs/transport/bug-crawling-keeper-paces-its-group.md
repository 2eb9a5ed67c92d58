# A keeper whose port crawled was never replaced

**How it showed.** On heavy seed 12002898, four of twelve servers are behind links of 2 Mb/s. Writes of 1.2 MB took up to 20 s while eight servers were idle.

**Cause.** A group goes at the pace of its keepers. One that crawls was left out only if three others of the group remained, and never if it had once been promoted.
Nor did it ever count as late, which is judged against the other keepers, since it held those back too.

**Fix.** The writer times for how long each member *holds the transfer up*: its port is under a fifth of another's, or its credit is used up while another member has the data.
The second sign is needed because a port that credit keeps nearly idle may never learn that it is slow. After half a second of that, the member is left out, and a spare or a server outside the group stands in.
That is done only if there are such servers, and if sending the chunk to them is quicker than going on (`sender/write.rs`).

**The first fix slowed a writer whose own link crawled.** On real processes behind 8 Mb/s, with no rates configured, a chunk of 2 MB often took 5 to 7 s instead of 2.3, and was sent three times.
Some ports took the writer's rate for their own while others knew no limit, so the former seemed to crawl. And a writer with no bound took further copies to cost nothing.
It now counts them at the rate that it has measured for its link. `a_writer_whose_own_link_crawls_replaces_no_keeper` fails without that.
On real processes, with a chunk every 5 s and a queue of 100 ms, 8 of 20 writes then still took over 3 s, and the worst 18 s. In 881a991 it was 3 of 20, and 4.3 s. With a queue of 1 s, both took up to 20 s.
A write that leaves a half for a whole group made the same mistake, and a change of timing showed it on that test's second seed: 7.5 s. It now uses the same rate.
Before that second change, 3 of the workload's first 30 seeds had a write of over 3 s. They were not all run again.

**Cost.** One more copy on the writer's link for each stand-in from outside.

**Left.** If all the members that set the pace crawl, as in a half of three such servers, none is replaced. And a stand-in may crawl too, since a port that is left alone soon reports its full rate again. That seed's workload still fails on 2 of seeds 1 to 48, against 12 of seeds 1 to 24 before. Those are these two cases.

**Test.** `a_keeper_that_holds_its_group_to_a_crawl_is_replaced` in lab/sim/tests/slow_writers.rs: the longest wait falls from 11 to 19 s to under 1.5.

## A stand-in can crawl too

With other timing, seed 12002898 failed again: the stand-in was chosen on an old report, its port crawled, and it was not late for 8 s. A stand-in whose port has under a fifth of the capacity of a keeper that is whole
is now late after 500 ms, if it has over 1.5 s to go. That can cost one more copy. The same test shows it.

## Still open: a writer behind a slow link

`scripts/repro/transport/writer-behind-a-slow-link` writes a chunk of 2 MB every 5 s for 20 s, over 8 Mb/s with a queue of 100 ms and no rates configured. It is expected to fail, depending on timing, with a write of over 5 s.
On a loaded host, with both changes above, 1 of 10 runs did: a write took 7.8 s, and the run sent 1.7 bytes for each byte in place of 1.1. So did 1 of 3 runs before the second change, and 2 of 8 runs of 881a991, with 7.6 and 8.0 s.
So waits of 8 s are older than the first fix. The 18 s were not seen again, but these runs are too few to rule them out. The cause was not traced.

With 12 servers on ports of 100 Mb/s, and a chunk of 1.2 MB every 3.3 s, a slow write overlaps the next. In 4 of 26 runs with the second change, about three bytes were then sent for each byte,
the slowest write took 12 to 24 s, and some attempts were not acknowledged. Without that change it was none of 22, but the host's load varied, and the 16 runs of each that were made side by side had no such wait. Every acknowledged chunk could be read.

Before the second change, the simulator showed no write of over 2.7 s at this rate, on 40 seeds with each of four settings of buffer and jitter.

In 12 later runs of the script, the slowest write took 2.5 to 3.0 s. That is too few to call it gone.
