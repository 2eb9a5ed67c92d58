# `evict` freed a run whose archive failed `archived verify`

Found by an independent test of the archive.

**How it showed.** `latest` had rotted, so after the eviction no `archived` command opened the only copy.

**Cause.** Verifying did not read that file.

**Fix.** It must name the manifest, on the medium. `archive` mends it.

**Test.** `a_run_whose_latest_has_rotted_is_not_evicted_until_that_is_mended`
