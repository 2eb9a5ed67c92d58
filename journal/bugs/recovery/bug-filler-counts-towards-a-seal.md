# A successor with no table counted a filler towards a seal

**Found by** a review of the doubtful runs.

**How it showed.** By reading: the filler hid the loss of one more chunk, and the doubt ended unasked.

**Cause.** The filler raised the seal's count only in the table.

**Fix.** [Late copies](../../decisions/late-copies.md). A filler voids the count in the catalogue first, and is made only when a decision could be.

**Test.** `an_empty_chunk_does_not_count_as_one_that_a_sealed_run_has_lost` and `no_filler_is_made_while_a_server_reports`.
