# A server that answered a survey late was flooded

**How it showed.** `a_burst_at_204_receivers_draws_few_nacks` failed on seed 6 of 20: one port dropped 2,199 packets in half a second.

**Cause.** A survey waits one retry, and the answers to its last probes can take longer. Such a server was no member of the transfer, but its port got all that went to its group.
So it could not slow the writer down. Two writers did that to one port at the same time, and together they filled it.

**Fix.** A usable member of the group that missed the survey is offered the chunk as a spare, and counts as silent. Nothing waits for it, so a frozen server costs no more than it did.
Once it answers, it sets the pace like any other.

**Cost.** Such a write begins with the smallest prefix. No format changed. Real processes were not measured.

**Test.** `a_server_that_answers_a_survey_late_is_not_flooded` in crates/transfer/tests/network/workloads.rs.
