# Frames that were told `over-quota` were stored

Found by an independent test of series and groups.

## How it showed

One writer ran into a quota. Refused frames were readable at once, or after the block's next put.

## Cause

Packs were sent ahead, beyond a link that was still under way, and then got that link's refusal.

## Fix

Nothing is sent ahead. The packs that wait for a link leave as one.

Two rules that keep sending ahead were argued down. Calling such a pack's answer uncertain fails at its retry, which is refused for good while the pack still lies beyond the gap. Tying a pack to its predecessor's digest fails when that predecessor is retried.

A joined put lasts as long as the youngest pack that waits. With the oldest one's time, no put would have the time to end after a long outage.

The first version starved a frame for 8 s on the simulator's seed 10, which repeats 40% of its puts. It stopped joining at the first pack with a repeated frame, and each retry put the whole joined pack again by itself. The second gave a joined put's `busy` to its youngest packs, which seed 332 showed. On seed 347 a joined pack lost every link to a rival's smaller ones, so each failure of a joined put now halves the number that are joined.

That seed has disks of 3 MB. In two versions its writer also settled nothing for 17 s. The likely cause is a joined pack that fitted on no three disks, which is a known issue. It was not traced, and the seed passes now, perhaps only by its timing.

## Cost

A frame waits for the block's put before it, and a block takes at most 16 MiB in a round trip. Joining copies the frames once more.

## Test

`a_frame_that_is_refused_for_good_is_never_stored` in `crates/series/tests/model.rs`. The test that demanded three puts under way now demands one, and then one for the two that waited.
