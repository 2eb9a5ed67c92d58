# `recover` takes a run beyond its quota

**Open.** Found by `scripts/outside-check/run rights`, whose rule `D30 quota-holds-through-recover` fails. Nothing is lost, and no ID changes its content.

Three writers raced for a quota of 500,000 bytes, and the run held exactly that many through kills, a cut and a power cut. After `recover` it held 784,630.
The 64 new chunks had not been seen before. All twelve that were looked up had been told `over-quota`, about 40 s earlier.

## The cause

A successor adopts every copy that a server reports, marked or not ([promise 20](../../../docs/reference/promises.md)). It must: an unmarked copy may belong to a commit
that a reader has seen and that only the lost log knew. It cannot tell those from refused ones, so it cannot keep both that promise and the quota.

Two things make such copies more common than they need be:

- The log looks at the quota only at an ID's third claim. A claim that comes after that refusal, as when two writers race, stays pending until it expires.
- Claims do not expire while leaders keep changing. With the leader killed every 6 or 7 s, 64 stayed through five leaders.

The first guess was that refused copies are never freed. That was wrong:

| Between the last refused write and `recover` | Refused chunks adopted |
|---|---|
| 22 s of calm, also after a kill or a pause, or before a power cut | 0 |
| No time | 116 |
| Five killed leaders in about 35 s | 52 |

Looking at the quota for each claim, as at a seal, would leave only the writes in flight. That was not tried.
