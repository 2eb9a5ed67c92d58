# `tier` never freed the runs of a dead archive

Found by an independent test of recovery and archives.

**How it showed.** The rule was given another `archive`, as the runbook says. Runs that were archived at the old place stayed in the cluster.

**Cause.** `tier` archived only a run that had no archive.

**Fix.** If the eviction fails on an archive that is not at the rule's place, `tier` archives the run there and evicts that. `archive` still refuses if the old one may have only copies.

**Test.** `scripts/repro/archive/tier-never-frees-runs-of-a-dead-archive`.
