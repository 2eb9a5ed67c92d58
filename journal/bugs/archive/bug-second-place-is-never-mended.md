# A rotten file at a second place was taken for a stranger's

Found by an independent test of archives.

**How it showed.** `tier` and `archive` failed for ever, and the run kept its space.

**Cause.** Only the recorded place was mended.

**Fix.** Any place is, whose `latest` names a recorded manifest. `tier` also mends the first before it evicts.

**Test.** `scripts/repro/archive/second-place-is-never-mended`
