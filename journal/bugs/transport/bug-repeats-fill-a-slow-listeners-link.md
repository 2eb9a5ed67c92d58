# Repeated offers filled a slow listener's link

**How it showed.** With 64 writers, and three voters behind links of 2 Mb/s, a seed now and then said `no-majority` although the voters were only slow.

**Cause.** A member that lacks data is asked through its group, to show whether it is deaf. The slow ports' queues had filled the switch's buffer, so sound members lacked data too. Every repeat to them
also reached the slow servers, outside their windows of questions. Offers to groups peaked at 170 to 1,030 kB/s on twelve seeds, and the slow links carry 250.

**Fix.** Repeats go by unicast while any server of the group answers slowly. The peaks fell to 110 to 285 kB/s, and their median from 450 to 185.

**What failed.** Reopening a slow server's window one question at a time made the failing seed pass, and left the peaks as they were.

**Still open.** In the first half second no answer has been slow yet, and 64 full windows are a second of such a link. At 1.4 Mb/s that was enough for `no-majority` on two seeds of 24.

**Test.** `dozens_of_writers_do_not_bury_the_proofs_of_a_slow_majority`.
