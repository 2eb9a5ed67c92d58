# A stray folder beneath a missing mount turned its guard off

Found by an independent test of mounts.

**How it showed.** A volume within a place dropped out during one `archive`, which left a folder beneath its mount point. Later runs were archived and evicted there.

**Cause.** A marked place was compared with the recorded mounts only if the mount point looked bare, to spare reading the catalogue.

**Fix.** It is always compared, and a client reads each entry of the catalogue for that only once. A store that has been proven makes no file or folder once its mount point has another identity.

**Test.** `scripts/repro/archive/inner-mount-that-drops-disarms-the-guard`
