# A pack that returned after a decision stayed unread behind a free name

**Found by** an independent test of [the rule for late copies](../../decisions/late-copies.md), which had caused it.

**How it showed.** The last two packs of a chain were given up, and only the later one returned. Its frames were `not-found`, and `status` named nothing.

**Cause.** A decision fills only the gaps before the packs that are known then.

**Fix.** Such a pack makes its series doubtful again, until the missing one returns or another decision fills the gap. A filler at once would take the name of a pack that may be reported a moment later.

**Test.** `a_late_pack_behind_a_free_name_makes_its_series_doubtful_again`, and `scripts/repro/recovery/late-pack-behind-a-gap-is-not-found`.
