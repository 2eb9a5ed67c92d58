# A slow, sound folder still failed its reads

Found by a second run of an earlier script.

**How it showed.** At 8 MB/s, `get_many` of 24 frames raised `Unavailable` in two runs of three.

**Cause.** Reads count their bytes by pieces, which ended in bursts. [The time between two bursts](bug-slow-archive-fails-its-reads.md) was charged to each read in full. A lone chunk that took longer than the timeout failed too.

**Fix.** That time is shared as the next bytes are, pieces are 128 KiB, and each byte earns its read time at 64 kB/s. So only a hang or a trickle times out.

**Test.** The tests in `archive/src/allowance.rs`
