# Putting frames again may not mend a rotten pack (open)

**Found** by a review of series. All three copies of a pack had rotted. Putting its frame again ended as `unavailable`, whereas that mends a plain chunk.

**Cause.** A retry reads the pack, to compare its frames and then put that very pack again. Only the pack's exact bytes can mend it.

**Fix.** When that read is slow or fails, the writer looks up the pack's record, and joins the frames that wait for it. If they have its digest, they stand in for the read (crates/series/src/core/chain/rebuilding.rs).

**Cost.** One more listing for each read of a pack that takes over 250 ms.

**Still open.** It takes all the pack's frames at once, in their first order, which is written only in the pack. Python's single puts raced for their places, so five of five replays mended nothing. Its writer now packs frames in the order of their puts.
It also tries the frames in the order of their numbers, so a replay in any order mends what was first written in order. What was first written out of order still needs that same order. Sorting each new pack would not cure that: it costs a copy on the writer's path, and which frames a pack has still depends on the order. Each rotten pack also takes about 0.3 s of the timeout of the frames behind it, so a block with many needs a long one.

**Test.** `a_replay_mends_packs_that_cannot_be_read` and `other_bytes_do_not_mend_a_pack` in crates/series/tests/model.rs, `scripts/repro/interfaces/frame-does-not-mend-a-rotten-pack`, and `scripts/repro/interfaces/replay-does-not-mend-a-python-writers-pack`.
