# A read did not go back to a restarted holder while another hung

**How it showed.** Simulator seed 28000295 broke `unavailable-has-cause`. Two of a chunk's holders have hung disks. The third is killed while it owes a read, and is back 300 ms later.
The read ended as `unavailable` four seconds after that. No bytes were wrong or lost.

**Cause.** While a fetch waited for one holder, it asked again those that had *refused*, but not those whose stream had broken.

**Fix.** A stream that the other end closes counts as a refusal, up to 32 times in one fetch. One that the reader gives up for its silence does not, so a fetch from three silent holders still fails.

**Cost.** A few more attempts to connect to a dead holder.

**Test.** `holders_whose_streams_broke_are_asked_again_while_the_last_hangs` in crates/links.
