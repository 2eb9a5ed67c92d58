# A hung disk kept its server's sound disks from taking writes

Suspected in a review, and shown on real processes.

**How it showed.** The second disk of one of three servers was frozen. Every write was `busy` for 60 s, those for the first disk too.

**Cause.** A server refuses writes while any chunk has waited 750 ms for a disk, and a chunk stayed with its disk until that was given up.

**Fix.** A disk whose oldest job has not advanced for 2 s is *stalled*. It is the last choice for chunks and reads, and its open writes go to a disk that answers and has room. If it stores one after all, the server claims the chunk again, which frees one of the two copies.

**Cost.** The server still refuses writes for those 2 s. What was under way is written twice, and the stalled disk keeps those bytes in memory beyond the server's bound. A note, a release or a new session that needs the hung disk still waits for up to 60 s, and [so do retries](bug-retry-beside-a-hung-disk-stops-all-writes.md).

**Test.** `a_stalled_disks_writes_go_to_another_and_what_it_stores_late_is_claimed` and `scripts/repro/storage/hung-disk-holds-up-writes`.
