# After `recover`, an ID that lost every copy read as a rival's bytes

## How it showed

All three copies of a chunk and all voters' tables were lost. A put of other bytes under its ID was told `no-majority`. After `recover`, the ID read as those bytes.

## Cause

A successor adopted a copy with no mark once no marked rival could appear.

## Fix

The copy may as well be the last of an acknowledged chunk, so we had thought that it must be adopted. But the log need not choose.

If three servers or more have lost disks, an ID with only unmarked copies is *withheld* (`placement/src/state_machine/withheld.rs`). It answers `unavailable`, takes no write, and is listed as unreadable. Its copies stay, unmarked.
A marked copy that returns late settles it. So does `recover --adopt PREFIX`, for the bytes that were reported first. `recover` lists these IDs, and each holder logs the digest.

| Option | Weakness |
|---|---|
| Withhold after every recovery | A power cut leaves every write in flight unmarked. With two losses or fewer, an acknowledged chunk must be readable with no further word (B2, D18) |
| Adopt if three unmarked copies agree | A refused write is usually stored by three servers or more |
| Let a new write of the same bytes settle it | A server that restarts claims its unmarked copies in just that way |
| Keep the log shut until the operator has decided | Ingest waits, and the choice between wrong bytes and a loss is made in haste |

## Cost

After the loss of three servers, the writes that were in flight need `--adopt`, or their run retired, before `status` says `healthy`. Writes under those IDs are refused meanwhile, and their copies are kept too.

## What cannot be fixed

An ID of which no copy and no record is left can take other bytes.

1. The ID was never written. The voters are lost, and `recover` runs.
2. The ID had a chunk. Its three holders are lost with the voters, and `recover` runs.

Let the same servers be lost in both. The disks that are left are then the same. In the first a write of the ID must be taken (B8), so it is in the second, be it a new one or the retry of one that was refused.

To wait in both would mean taking no ID ever again, since a whole run can vanish too. `--lost` is the operator's word that ends that wait.

An independent audit proposed sealing each older run that is still known, with `unavailable` for its unknown IDs. That was weighed and not built. It would stop every run in progress, and forbid putting a lost file again.
And readers of series and arrays, which rely on `not-found`, could read none of those runs.

## With fewer than three losses

At first a rival's stored copy was adopted if the recovery counted fewer than three lost servers. Let an acknowledged chunk lie on A, B and D, and let D's disk be replaced.

1. Before the chunk is healed, a rival's bytes reach C, which stores them.
2. The chunk has those very bytes. C stores them to heal it, and the log commits C as the third holder.

In both, the power fails before C hears the outcome. A and B are lost with the voters' folders, and the operator truly declares those two.
The disks that are left are the same. In the second the chunk had three holders and has lost two, so it must be read with no further word (B2, D18). So the rival is read in the first.

A review of the known issues found the flaw in that: the log can wait in both. So a successor now withholds such an ID once any disk is lost. It does so too if two unmarked copies differ,
where it used to adopt the first and free the other. A server's report waits until the log has heard of its unmarked copies, so that rivals meet. This costs an `--adopt` after most recoveries under load.

## Test

`a_rival_never_takes_the_id_of_a_chunk_that_lost_every_copy_and_record`, `an_unmarked_last_copy_is_adopted_if_no_disk_is_lost_or_on_the_admins_word`, and on real processes `a_rivals_copy_is_kept_and_unavailable_until_the_operator_adopts_it`.
`a_rival_never_takes_the_id_of_a_chunk_whose_third_copy_was_lost_earlier`, `one_lost_disk_is_enough_to_withhold_an_unmarked_copy` and `of_two_unmarked_rivals_neither_is_adopted_or_freed` have fewer losses.
For what stays open, `scripts/repro/recovery/lost-chunks-id-takes-other-bytes` failed.

**How it ended.** Now [no name is freed unasked](../../decisions/doubtful-runs.md): the ID is doubtful while any disk is missing, if anything of its root survives. `lost-chunks-id-takes-other-bytes` passes. A run of which nothing survives still looks new, and no rule can change that.
