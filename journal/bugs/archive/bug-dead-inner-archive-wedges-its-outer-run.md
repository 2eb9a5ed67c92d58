# A lost inner archive wedged its outer run

Found by an independent test of the archive.

**How it shows.** `p/scan` is archived at one place and `p` at another. `p/scan` is evicted, and the first place is lost. The archive of `p` has every chunk, but `p/scan` is `unavailable`, and `archive p` and `evict p` exit 4.
`archive p` also failed if its destination had a whole copy of the lost archive.

**Cause.** A run is listed through the archives of its evicted runs, and those were moved only after it was copied.

**Fix.** Evicted runs of which the destination has a whole copy are turned to that first.

With no such copy, `evict p` still read the inner archive, to compare its IDs. In a log that was never recovered a sealed run gains nothing, so the outer archive has all that the inner one had, and only the cluster's own records are compared now.
After a `recover` that does not follow, and the lost archive must be restored.

**Test.** `an_outer_run_is_archived_beside_a_copy_of_its_evicted_runs_lost_archive`, `scripts/repro/archive/dead-inner-archive-wedges-its-outer-run`
