# Overloaded holders were sent their chunks again

**How it showed.** An unrelated change of timing made `the_questions_of_dozens_of_writers_do_not_crowd_out_their_writes` leave 651 writes unsettled. In it 64 writers offer four starved servers a burst of 2,500 chunks.
On 97fe7f1, 10 of that workload's seeds 1 to 80 break the test's limits by multicast. Writes say `busy`. Nothing that was acknowledged is lost, and no answer is wrong.

**Cause.** In seed 74, three servers took up to 1.5 s to answer. A writer gave a holder 2 s to confirm, however slow its answers were, and much of that passed while its question was held back.
So holders that had the chunk and its note became suspects, for 1,720 of the 2,499 chunks. Each such chunk was sent again alone, and some moved to another server, which kept the servers slow.

**Fix.** A holder also gets eight times the middle one of the three holders' latest answer times. One slow holder beside two quick ones is replaced as soon as before.

| By multicast | Before | Now |
|---|---|---|
| Seeds of 1 to 80 that break the test's limits | 3 (10 on 97fe7f1) | 2 |
| Mean messages a decision | 42 | 36 |
| With 96 writers, seeds of 1 to 7 that leave writes unsettled | 4 | 0 |

**Cost.** While two holders answer slowly, one that answers but never confirms is replaced up to 5.1 s later. No format changed.

**What that left.** The test's workload was still near its tipping point. With 80 writers and 4,000 chunks, multicast leaves 1,660 to 3,551 writes unsettled after 20 s (2,421 to 3,682 before), and `fanout` none.
Given time, seed 1 clears after 30 s, and by `fanout` after 18 s. The roll call makes most of the difference:

1. A slow server is asked [one question at a time](bug-questions-crowd-out-writes.md), and polls mostly take that one place. So a roll call's question waits for seconds, and that counts against the holder.
2. Meanwhile the other holders' confirmations age, after 0.5 s or two round trips, and they need a question too.
3. So holders are given up unasked. In seed 1 that is 1,653 of the 1,898 that were given up, and 1,430 of those had confirmed before. Each such chunk is sent again alone.

| Writes unsettled after 20 s | Seed 1 | 2 | 3 |
|---|---|---|---|
| As it is | 2,349 | 1,920 | 3,155 |
| With a thousand answer times to confirm, in place of eight | 1 | 0 | 1,125 |
| With that, and confirmations that count for 50 s | 0 | 0 | 0 |

Neither is a fix: the first waits minutes for a hung holder, and the second acknowledges writes with dead ones.

**Second fix.** It needed no new message.

| Writes unsettled after 20 s | Seed 1 |
|---|---|
| Any verdict from the same disk renews a holder's earlier confirmations | 1,132 to 1,276 |
| And a holder that has confirmed before gets its time from when it is asked again | 0, as on seeds 2 to 4 |

After the first step, 2,236 of the 2,431 holders that were given up had confirmed before, and 2,021 of those had not been asked since. The last write of such a burst now waits 16 to 19 s.

**Faults beside it.** The longer wait does not outlast the slow answers. In the simulator, a holder whose disk hung just after a freeze or a cut of the other two, or of the writer, was still given up after 2.03 s, and a frozen one after 0.15 s.
On real processes, writes around a frozen server took at most 1.3 s, with the second of the freeze or cut before it.

**Tried and dropped.** Letting confirmations count for twice a holder's latest answer time cleared the burst another 1.4 s sooner. But it widens the time in which a holder may have died before a write is acknowledged.

**Tests.** `holders_get_longer_to_confirm_only_if_most_of_them_answer_slowly` in crates/client/src/core/roll_call.rs,
and `slow_holders_gain_the_third_a_bounded_time_while_they_are_slow_and_none_if_it_is_silent` in put.rs beside it.
`a_larger_burst_of_dozens_of_writers_clears_by_multicast_too` in lab/sim/tests/overload.rs fails without the second fix.
