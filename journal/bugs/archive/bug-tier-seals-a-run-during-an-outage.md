# `tier` sealed a run during an outage

Found by an independent test of the archive.

**How it showed.** With one of three servers off, the oldest run was sealed under its waiting writer.

**Cause.** Servers that were down counted as full, and a full cluster gave up its oldest run with no grace.

**Fix.** A cluster is full only if the absent servers could not change that. The grace holds then too, and begins again after an election or a pause of `tier`. For eviction, an absent server counts as empty until it is fenced.

**Cost and limits.** A full cluster with three dead members seals no open run until they are drained.

**Test.** `no_run_is_sealed_while_too_few_servers_are_up`, `servers_that_are_away_do_not_make_a_cluster_full`
