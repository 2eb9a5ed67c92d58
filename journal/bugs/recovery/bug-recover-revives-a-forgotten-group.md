# `recover` revived a forgotten group

**Found** by an independent test of upgrades and recovery. A finished group was forgotten and begun again. `recover` started from an older table, and the worker exited 0 with 1 of 50 frames dealt.

**Cause.** A successor kept each group's frontier, though its table may be from before a `Forget`.

**Fix.** Nothing shows how old a table is, so every group starts over. That costs repeated work: a group no longer keeps its last checkpoint, and one that began with `--new` [can get the whole run](bug-new-group-is-dealt-old-frames-after-recover.md).

**Test.** `every_order_is_kept_with_an_old_table` and `a_successor_deals_everything_again_and_marks_what_it_has_inherited`.
