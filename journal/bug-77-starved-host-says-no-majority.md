# Bug 77: a cluster that is short of processor time says `no-majority` and `unavailable` (open)

**How it showed.** With no fault, on hosts with far too little processor time, writes are told `no-majority` and reads `unavailable`, where `busy` is promised. The outside check's `starved` shows it on real processes.

**Cause.** By reading: a proof of a majority that is 1.1 s late counts as none, and a read is `busy` only once a holder has finished a handshake.

**It now comes sooner.** The other fixes add work to each write. On the simulated host of `starved-host-says-no-majority.toml` with `processors.slowdown` at 1.0 and 1.15, goodput is about 5% lower than at fcecef5, with no
violation. At 1.3, where fcecef5 collapsed on one seed of three, all three now do, to about 1 MB/s. Not replacing silent holders made no difference to that.

**Fix.** Not tried yet. The lead is to say `busy` while late answers still show a majority. A true minority must still say `no-majority` within 2 s.

**Test.** `scripts/repro/starved-host-says-no-majority`, which CI expects to fail.
