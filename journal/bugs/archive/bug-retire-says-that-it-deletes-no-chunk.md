# `retire` said that it would delete no chunk of evicted scans

Found by an independent test of archives.

**How it showed.** It asked "This deletes 0 chunks ... has no archive" of a proposal with 12 readable chunks.

**Cause.** It counted only what the cluster has, and knew only an archive of the run or around it.

**Fix.** It counts as `runs` does, and names the places of inner archives, also afterwards.

**Test.** `scripts/repro/archive/retire-says-that-it-deletes-no-chunk`
