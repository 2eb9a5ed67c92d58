# A mend wrote beneath the mount point of a second place

Found by an independent test of archives, before 0.4.0 was released. 0.3.0 did not have it.

**How it showed.** A rule gained a second place, which took the evicted runs and then dropped out. `tier` marked the bare folder, wrote the runs there again, and cleared `status`.

**Cause.** A place that is added to an evicted run is recorded without its mount. The guard for unmarked folders looked only for archives at first places.

**Fix.** That guard also looks for the archives that have the folder as another place, and refuses it if none is there.

**Cost.** A second place that was emptied, mark and all, needs its mark made by hand, as a first place does. The log still lacks that mount until a new run goes there, so another folder beneath it is not guarded by it.

**Test.** `scripts/repro/archive/mend-writes-beneath-a-second-places-mount`
