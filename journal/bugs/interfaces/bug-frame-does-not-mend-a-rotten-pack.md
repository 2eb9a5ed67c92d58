# Putting a frame again did not mend a rotten pack

**Found** by a review of series. All three copies of a pack had rotted. Putting its frame again ended as `unavailable`, whereas that mends a plain chunk.

**Cause.** A retry reads the pack, to compare its frames and then put that very pack again. Only the pack's exact bytes can mend it.

**Fix.** When that read is slow or fails, the writer looks up the pack's record, and joins the frames that wait for it. If they have its digest, they stand in for the read (crates/series/src/core/chain/rebuilding.rs).

**Cost.** One more listing for each read of a pack that takes over 250 ms.

**Limit.** It takes all the pack's frames at once, in their first order. Fewer cannot give its bytes, and the order is written only in the pack.

**Test.** `a_replay_mends_packs_that_cannot_be_read` and `other_bytes_do_not_mend_a_pack` in crates/series/tests/model.rs, and `scripts/repro/frame-does-not-mend-a-rotten-pack`.
