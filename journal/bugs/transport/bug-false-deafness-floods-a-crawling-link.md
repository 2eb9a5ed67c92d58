# One false finding of deafness made a writer flood its crawling link

**How it showed.** `a_writer_whose_own_link_crawls_keeps_its_queue_short_and_recovers` failed on seed 8 of 20, with `fanout`: 3,452 packets overflowed, and 4% of the bytes were repairs.

**Cause.** The writer's own queue was two seconds long, and no confirmation came for 280 ms. So a member whose data was still in that queue passed for deaf. The writer then forgot all that was unconfirmed,
and also that its link had been clogged. It queued another 6 MB at once, so more members passed for deaf, 21 in all.

**Fix.** A writer that is wary of its link stays so when it takes its data for lost. The first false finding still happens, and keeps one server out of use for some seconds. On that seed no other follows, and nothing overflows.

**Cost.** After a true finding, a writer that was held back stays wary for up to a second, in which its window doubles with each round of confirmations. No format changed. Real processes were not measured.

**Test.** `a_clogged_link_is_not_flooded_again_once_its_data_is_taken_for_lost` in crates/transfer/src/sender/egress.rs, and the test above with `CHUNKCAST_SEEDS=20`.
