# `scrub` called a server with a dead disk verified

**Found by** an independent test that ran a cluster from its manual.

**How it showed.** With one of two disks dead, it printed "is verified" and exited 0.

**Cause.** The server walks the disks that still work, and its answer names none.

**Fix.** Afterwards the command asks the server for its failed disks. With any, or with no answer, it says "verified only in part" and exits 4.

**Cost and limits.** It still does not count the damaged copies that it found.

**Test.** scripts/repro/storage/scrub-calls-a-dead-disk-verified.
