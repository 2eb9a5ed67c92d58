# A read does not go back to a restarted holder while another hangs (open)

**How it shows.** Simulator seed 28000295 breaks `unavailable-has-cause`. Two of a chunk's holders have hung disks. The third is killed while it owes a read, and is back 300 ms later.
The read ends as `unavailable` four seconds after that. No bytes are wrong or lost.

**Cause.** While a fetch waits for one holder, it asks again those that have *refused*, but not those whose stream broke. They are asked only by the next fetch.
A holder that has accepted a new stream gets 6 s or more for its first reply, which outlasts the read.

**Not fixed.** It is not enough to count a broken stream as a refusal. By reading, three silent holders would then be asked in turn for ever, and a fetch would never fail, as readers and healing need it to.

**Test.** `holders_whose_streams_broke_are_asked_again_while_the_last_hangs` in crates/links, which CI expects to fail.
