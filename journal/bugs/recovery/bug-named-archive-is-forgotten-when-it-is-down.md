# `--forget-evictions` forgot those of a named archive that was out of reach

Found by an independent test of recovery and archives.

**How it showed.** `recover --archive DEST --forget-evictions` ran while DEST was not mounted. Its runs were then `not-found`, and took other bytes.

**Cause.** An eviction whose manifest could not be read stayed among the unverified, and all of those were forgotten.

**Fix.** The command forgets nothing while an eviction to a named place is unverified, and exits 4.

**Test.** `scripts/repro/recovery/named-archive-is-forgotten-when-it-is-down`.
