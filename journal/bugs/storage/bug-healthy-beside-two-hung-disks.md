# `status` said `healthy` beside two hung disks

**Found by** an independent test that ran a cluster from its manual.

**How it showed.** For 60 s `status` printed how long their writes had waited, and said `healthy`, which the runbook takes as leave to empty a third disk. `/ready` said `ok`.

**Cause.** Both heeded only a disk that its server had given up.

**Fix.** A disk whose writes take 10 s makes the cluster `degraded`. `/ready` fails if that holds of all the disks that the server has written to.

**Cost and limits.** A disk that hangs with no write open still shows only once its server gives it up.

**Test.** scripts/repro/storage/healthy-beside-a-hung-disk.
