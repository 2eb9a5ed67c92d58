# A put was acknowledged with copies that were known to be lost

**Found by** an audit of the promises, and an independent test that showed the second cause.

**How it showed.** One holder was slow. The other two confirmed, their copies rotted, and `scrub` found that. Seconds later the put was acknowledged with all three.

**Cause.** A verdict on any other chunk renewed a holder's confirmation. And a holder that was asked again went by its note alone.

**Fix.** Only an answer about this chunk renews a confirmation. A holder whose copy or disk may be damaged verifies the copy before it answers.

**Cost and limits.** A write that waits over half a second for one holder asks the others again. [The burst for which the renewal was made](bug-slow-holders-are-sent-chunks-again.md) clears without it.

**Test.** `a_holder_does_not_confirm_a_copy_that_it_has_found_damaged_or_whose_disk_has_failed` in crates/server/src/core/tests/witness.rs.
