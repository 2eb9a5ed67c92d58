# Overloaded holders are sent their chunks again (partly open)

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

**What is left.** The test's workload is still near its tipping point. With 80 writers and 4,000 chunks, multicast leaves 1,660 to 3,551 writes unsettled after 20 s (2,421 to 3,682 before), and `fanout` none. That was not traced.

**Tried and dropped.** Letting confirmations count for twice a holder's latest answer time cleared the burst another 1.4 s sooner. But it widens the time in which a holder may have died before a write is acknowledged.

**Tests.** `holders_get_longer_to_confirm_only_if_most_of_them_answer_slowly` in crates/client/src/core/roll_call.rs.
`a_larger_burst_of_dozens_of_writers_clears_by_multicast_too` in crates/sim/tests/overload.rs is expected to fail.
