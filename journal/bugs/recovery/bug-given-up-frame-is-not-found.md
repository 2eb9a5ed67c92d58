# A frame that was given up was `not-found`

**Found by** an independent test of recovery.

**How it showed.** `Series.get` said `Unavailable`, but `Series.read` gave `None` and `series get` exited 3.

**Cause.** Only the read of one frame asked whether its chain had lost a link.

**Fix.** All reads ask. One such frame now fails a whole batch, so an export leaves out what its survey has listed as missing.

**Test.** `scripts/repro/recovery/salvage-cannot-put-back-a-pack`. `lost-pack-hides-later-frames` and `end_to_end/lost_packs.rs` had expected the denial, and now refuse it.
