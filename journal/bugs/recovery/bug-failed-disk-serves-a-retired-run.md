# A read-only disk served a retired run

**Found by** an independent test of the core.

**How it showed.** Its server was in touch at the retirement, and later gave the chunks to a reader in a minority.

**Cause.** Such a disk gets reads and no deletions, and the server remembered no retired name.

**Fix.** While it has such a disk, the server remembers what is retired, from that disk's own place in the catalogue on. It learns that from the log, so a server that restarts in a minority still serves those chunks.

**Test.** The case of this name in `scripts/repro/recovery`.
