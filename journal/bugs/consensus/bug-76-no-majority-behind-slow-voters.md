# Bug 76: a majority behind slow links was called `no-majority`

**How it showed.** With 32 or 64 writers and voters' links of 2 Mb/s, thousands of writes were told `no-majority` although nobody was cut off. The outside check's `slow-voters` showed it on real processes.

**Cause.** Offers share the voters' priority class and were bounded only for each writer. So proofs of a majority came over 1.1 s late, and then counted as none.

**Fix.** Lateness can be measured: a cut stops the pongs, or leaves them prompt with an old date, while a queue delays them. After a delayed proof, or an answer from a voter's server that shows the queue growing, a node waits twice that delay
before it concludes. A write does not wait longer than 1.7 s for a proof. It then ends as `busy` if it began within 1.7 s of the newest one, and otherwise as `no-majority`.
Writers also [hold back while proofs are late](bug-77-starved-host-says-no-majority.md), which bounds the queue for any number of them.

**Cost.** If a cut comes while proofs are already late by over half a second, the writes of its first 1.7 s [can end as `busy`](bug-busy-in-a-slow-minority.md), though still within 2 s. No format changed.

**What is left.** Of 64 runs of the script's workload, with 32 and 64 writers, none says `no-majority`. But a queue that grows faster still can silence every answer, and [then it must be said](bug-slow-majority-or-none.md).

**Test.** `scripts/repro/consensus/no-majority-behind-slow-voters`, `dozens_of_writers_do_not_bury_the_proofs_of_a_slow_majority`, and `proofs_that_come_seconds_late_show_a_slow_majority_and_not_a_lost_one`.
For the converse, `a_write_in_a_slow_minority_ends_in_time_and_is_never_busy_two_seconds_after_the_cut`.
