# A second `archive` dropped a retired inner run

Found by an independent test of the archive.

**How it showed.** After `retire p47/run1`, mending the archive of `p47` took that run out of its index.

**Cause.** The manifest followed from the cluster's listing alone.

**Fix.** Retired chunks are taken over from the older archive, with their layout. One that is damaged or deleted is left out with a warning, or it would keep the rest from being mended.

**Cost and limits.** Their entries are held in memory, and such an archive is read once more.

**Test.** `a_retired_run_stays_in_its_archive_through_mending_and_moving`
