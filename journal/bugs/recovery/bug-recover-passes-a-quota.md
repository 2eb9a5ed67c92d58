# `recover` took a run beyond its quota

Found by `scripts/outside-check/run rights`, whose rule `D30 quota-holds-through-recover` failed. Nothing is lost, and no ID changes its content.

Three writers raced for a quota of 500,000 bytes, and the run held exactly that many through kills, a cut and a power cut. After `recover` it held 784,630.
The 64 new chunks had not been seen before. All twelve that were looked up had been told `over-quota`, about 40 s earlier.

## The cause

A successor adopted every copy that a server reports, marked or not ([promise 20](../../../docs/reference/promises.md)). An unmarked copy may belong to a commit
that a reader has seen and that only the lost log knew.

Two things make such copies more common than they need be:

- The log looks at the quota only at an ID's third claim. A claim that comes after that refusal, as when two writers race, stays pending until it expires.
- Claims do not expire while leaders keep changing. With the leader killed every 6 or 7 s, 64 stayed through five leaders.

The first guess was that refused copies are never freed. That was wrong:

| Between the last refused write and `recover` | Refused chunks adopted |
|---|---|
| 22 s of calm, also after a kill or a pause, or before a power cut | 0 |
| No time | 116 |
| Five killed leaders in about 35 s | 52 |

## The fix

The log also looks at the quota at an ID's first claim, so a late claim is released at once. That is a second lookup for each chunk of a run with a quota, and its cost was not measured.

A successor has every marked copy before it adopts an unmarked one, and an acknowledged chunk is marked on all its holders. So (`state_machine/refused.rs`):

| An ID with only unmarked copies | Is |
|---|---|
| Fits its quotas, in an open run | adopted, as before |
| Is sealed out, or does not fit beside the marked chunks alone; no disk is lost | released. It was never acknowledged. |
| The same, but a disk is lost, which may have had its mark | withheld |
| Would fit, but for other unmarked chunks | withheld, since either may be the one that a reader saw |

Withholding them all needs no count, but would leave each refused ID `unavailable` to its writer's retry, and stop `archive`, until an admin adopted the very writes that were refused.

## That fix freed chunks that had been read

An independent test cut three holders off as their claims committed, read the chunks, sealed the run and lost the voters' folders. After `recover`, 10 of 10 were `not-found`, with no storage disk lost.
A commit that no holder has noted looks like a refused write.

So a successor now frees no such copy. It withholds every ID with only unmarked copies in a run that is sealed or has had a quota (`state_machine/withheld.rs`), at the cost named above.
The table above holds only for successors that earlier releases founded, so that their logs replay.

The test is `an_unmarked_copy_under_a_seal_or_a_quota_is_kept_for_the_admin_to_adopt`.
