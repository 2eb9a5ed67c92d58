# A move left a retired run's own archive behind

Found by an independent test of archives.

**How it showed.** `archive p NEW` moved the evicted scans, and silently left a retired one in the folder that is removed next.

**Cause.** Only the catalogue still knows the archive of a retired run, or of a run within an evicted one.

**Fix.** `archive` reads them from there, and copies each that has a retired chunk which the new archive lacks. The log takes no order for a retired run, so the next move finds the copy by its manifest, at the outer run's places. One that cannot be read is named in a warning. Taking those chunks into the outer archive would have changed its manifest, on which whole copies rest.

**Test.** `scripts/repro/archive/move-leaves-a-retired-runs-archive-behind`
