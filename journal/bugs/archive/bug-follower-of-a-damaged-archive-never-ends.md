# A follower of a damaged archive never ended

Found by an independent test of archives.

**How it showed.** With one pack missing, followers and workers neither ended nor failed.

**Cause.** A failing archive counts as transient, which they ride out with no bound.

**Fix.** After one timeout with nothing but such failures they give `ArchiveFails`, which is `unavailable` and is not ridden out.

**Test.** `scripts/repro/archive/follower-of-a-damaged-archive-never-ends`
