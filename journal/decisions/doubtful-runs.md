# After a recovery, no name is freed unasked

## The problem

A successor log used to free every name that it did not know, once each server had reported or was declared lost. So an ID whose copies were all away
was `not-found`, and took other bytes. Each server that returned then brought a rival history, and about ten mechanisms merged those: outlived servers,
gaps in series, packs that were put back, archives that were written anew, and notes about files with lost parts. Most of the later bugs lay in these.

`scripts/repro/recovery/lost-chunks-id-takes-other-bytes` showed the cause in every run. [The rules](../../docs/internals/placement.md#after-a-recovery) now keep such
an ID `unavailable` until the disks are back or an operator decides, so no rival arises.

## Options

None of these was timed. They were judged by the histories that they get wrong, and by what they must keep.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which roots are doubtful? | A list in the state machine, filled from the kept table, the inherited orders and the reports. Beyond 131,072 roots, they merge into the folders around them, which only widens the doubt | A list of *new* roots grows for as long as a disk is missing. A stamp in each run's totals has no row for IDs with no folder, and `status` would have to scan the table |
| Where do unmarked copies go? | A bounded list, with no record | Records, as before. They counted in totals and feeds, readers needed a special digest for them, and a decision would have had to delete any number of rows in one entry |
| How is a withheld ID settled? | The log asks the holders to claim again, and judges each claim | Making the records at once needs rows that nobody has fetched. Leaving the claims pending would keep up to 16,384 copies in progress on a server, which then refuses writes to new runs |
| What does `--adopt ''` close? | Each doubtful root, by a decision of its own | The prefix itself would close the whole cluster. "The roots that were doubtful then" cannot be told by a later log |
| Who fills a gap in a series? | `recover`, just before the decision. The decision is void if a late server has brought anything since the search | The log, at each report. Reports come in any order, so nearly every earlier link is a gap for a while, and each needed a record |
| Which of two marks wins? | An older mark waits until every server that may have a newer one has reported | Keeping the mark's age in the record, and replacing it. Readers would get the older bytes first, and their holders would be marked anew meanwhile |
| How is a rebuilt copy marked? | With a *provisional* mark, which names no disk, before it is claimed | The source's own placement. A crash before the claim would leave a copy at rest that no record names, and nothing would ever free it |

## Wrong guesses

- A seal's count seemed to need no list, since each lookup can compare it with the totals. But a listing of a wider prefix, and `status`, must find the runs that are short.
- A decision seemed to be able to drop a run's shortfall. In the next log the run would then pass for whole while disks are missing. So the shortfall stays, and only stops casting doubt.
- An older mark first waited only for the servers in touch. The model showed that a silent one can have the newer mark.

## Costs

- One lost disk makes every older run doubtful, unless it is sealed and whole. So most recoveries end with `--adopt` or `--reopen`.
- With the default depth, a site that names runs `beamline/run` has one root for each beamline. It needs `--run-depth 2`, which only the founding `recover` can set.
- `runs` and S3's list of buckets are refused while any run among them is doubtful. `tier` finds the others by their chunks.
- `--adopt` takes one firm entry for each root or withheld ID, one after the other: 19 s for 2,000 roots, with a debug build on four busy cores.
- A rebuilt copy costs one more write to the store's journal.

## What is left

A run whose every copy and record lay on disks that were declared lost looks new. No answering disk differs from one in a cluster that never had that run.
