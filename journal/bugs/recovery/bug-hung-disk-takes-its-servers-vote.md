# One hung disk takes its server's vote on orders (open)

**Found by** an independent test of the core of 0.3.0.

**How it showed.** Of four servers one was off, and one had a hung second disk. Writes went on, but `retire` said `busy`, and a wider listing then said `unavailable`. By the code that ends after 60 s, when the disk counts as failed.

**Cause.** By reading: an entry is firm once most electors have it on all their working disks, and only the writes of chunks leave a disk that has stalled.

**Fix.** None has been tried. "All disks" is what makes the majorities of the log and of an election share a disk, so it cannot simply go. An order could be refused before its commit while most electors cannot sync.

**Test.** `scripts/repro/recovery/hung-disk-takes-its-servers-vote-on-orders` is expected to fail.
