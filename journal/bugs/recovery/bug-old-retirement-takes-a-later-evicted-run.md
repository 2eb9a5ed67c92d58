# `recover` brought back a void retirement, over a later run of that name

Found by an independent attempt to break the fixes for recovery.

**How it showed.** After new keys, an earlier release's `recover` freed a retired name. The run was written again and evicted. The next `recover` retired it. A run that had been opened was sealed again likewise.

**Cause.** [Recalling orders](bug-recover-after-new-keys-opens-a-sealed-run.md) took only a copy with a successor's mark as a sign that a name had been free. An evicted run has no copy.

**Fix.** Only a cluster's first successor recalls orders, since no log can have opened without them before it. Looking for more signs of use would still miss those on servers that are off.

**Cost.** A later `recover` with no table only names the orders that new keys have voided.

**Test.** `scripts/repro/recovery/old-retirement-takes-a-later-evicted-run`, which needs an earlier release in `CHUNKCAST_OLD_BINARY`.
