# After `recover`, chunks that only an archive has can be `not-found`

Found by an independent test of the [fix that reads such chunks from the archive](bug-returning-servers-eviction-is-void.md). The run is archived but not evicted, and all holders of some chunks are gone with the voters' tables.

- A run within it is retired, before or after. The same IDs are then `not-found`.
- The holders were put back from older backups, so `recover` needed no `--lost`. `status` says `healthy`.

**Cause.** `fuller_archive` sends an absent ID to the archive only after a declared loss, and only if no inner run is retired.

**Tried.** Without those two conditions both cases read. But [intact runs then needed their archive](bug-archived-run-needs-its-archive-after-recover.md), since a retirement also makes a run's totals differ from its archive's.
Dropping only the first condition may be enough for the second case, and was not tried. The first needs the totals of what was retired since the archive was made.

**Test.** `scripts/repro/recovery/retired-inner-run-hides-archived-chunks` and `old-disks-hide-archived-chunks` failed.

**How it ended.** A seal now carries its run's count, less what is retired within it. A run that is short of that sends absent IDs to its archive, and a whole one never does. Both scripts pass.
