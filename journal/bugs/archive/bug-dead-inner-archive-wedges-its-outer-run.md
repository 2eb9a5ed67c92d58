# A lost inner archive wedges its outer run (open)

Found by an independent test of the archive.

**How it shows.** `p/scan` is archived at one place and `p` at another. `p/scan` is evicted, and the first place is lost. The archive of `p` has every chunk, but `p/scan` is `unavailable`, and `archive p` and `evict p` exit 4.
`archive p` also failed if its destination had a whole copy of the lost archive.

**Cause.** A run is listed through the archives of its evicted runs, and those were moved only after it was copied.

**Fix.** Evicted runs of which the destination has a whole copy are turned to that first.

**What stays open.** With no such copy, nothing can show that the outer archive has the lost one's IDs, and evicting the outer run would make the log forget the inner archive. In a log that was never recovered that follows from the seal. Relying on it was weighed and not tried, since every other replacement compares IDs.

**Test.** `an_outer_run_is_archived_beside_a_copy_of_its_evicted_runs_lost_archive`. `scripts/repro/dead-inner-archive-wedges-its-outer-run` is expected to fail.
