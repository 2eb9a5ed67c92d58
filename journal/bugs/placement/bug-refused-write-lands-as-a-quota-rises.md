# A write that was told `over-quota` can land as the quota rises (open)

**How it shows.** In run 34 of [the outside check](../../runs/outside-check-runs.md), three writers put one ID within 2 ms, two of them with the same bytes. An admin was raising the quota, and the leader was losing power.
All three were told `over-quota`, the last 2 ms before the first later write was acknowledged. Nobody put the ID again, yet it was read 5 s later, with those two writers' bytes. That was 1 of 8,067 refused IDs.

Nothing is lost, the ID has one content, and no quota is exceeded. But Python's `OverQuota` says "Nothing was stored", and promise 3 lets only transient errors take effect later.

**Likely cause,** by reading. The log bars each claim by itself (`state_machine/claims.rs`), and keeps no note of it. A put ends at the first barred verdict that a voter confirms (`core/put.rs`), while its other holders' claims may be on their way.
If the quota rises before three of those arrive, they commit. Two writers of the same bytes have enough holders for that. Freeing a run under the quota should do the same.

**Not fixed.** The log would have to remember refusals, or a put wait for every holder, dead ones too.

**Test.** Only the rule *refused-is-absent* of `rights`, which has met it once.
