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

## The rules in detail, as of 0.3.0

### After a recovery

A successor frees no name unasked (`state_machine/doubts.rs`). The *root* of an ID is its first folder, or as many as `recover --run-depth` says. An ID with fewer folders shares a root with those directly beside it.
A root is *doubtful* if a reported copy, a kept record or an inherited order belongs to it, however late that turns up. Its known chunks are read and healed. Its other IDs answer `unavailable` and take no write.
Listings, counts and feeds that touch it are refused, and nothing in it is sealed, archived or evicted. It can be retired.

| The doubt about an ID ends when | Because |
|---|---|
| Every disk of the catalogue has reported. One that is wiped, unmounted or declared lost has not | No disk can hide a chunk |
| A sealed run around it has as many chunks as its seal counts, or is evicted or retired | The run has no other chunk. One that is short stays doubtful even when every disk has reported |
| An operator's *decision* on it is firm. The log takes one only after the running servers have reported | What is missing is given up. `--adopt` closes each doubtful root to new IDs, and `--reopen` leaves a prefix writable. The newest decision counts, and none undoes a seal |

A decision ends the doubt in its own log alone. An archived run that has lost chunks is then read and listed with its archive, and followers get those chunks when it is evicted. Beyond 131,072 doubtful roots, roots get one folder wider.

| A reported copy whose ID has no record | Outcome (`state_machine/reports.rs`) |
|---|---|
| Marked by an earlier log than a decision on it, or than the upgrade that wrote the first catalogue | It loses its mark, and stays as unexplained |
| Marked by an earlier log than a seal around it | It stays as unexplained. So a sealed run never grows, and its archive lacks nothing |
| Marked by an earlier log than the one whose catalogue was inherited | It waits until all servers that may have newer marks have reported, or are declared lost |
| Marked otherwise | It makes the record. A rebuilt copy is marked before it is claimed |
| Unmarked | It *withholds* the ID, which is then doubtful by itself. It makes the record if every disk has reported, all copies agree, and the run is open, or is sealed and lacks as many chunks as it has such IDs. Under a quota, an open run takes a writer's retry. A marked copy, a seal's count or a decision frees it |

With more than 65,536 withheld IDs or 131,072 short runs, reports end no doubt. The rules of the successors that earlier releases founded only replay old logs (`state_machine/legacy`).

### New runs during a recovery

Until all servers have reported or are declared lost, a successor is *shut*. It refuses a claim on an unknown ID, and starts to ask about that ID's root, up to 1,024 at a time. A lookup or listing with a key that may write does so too.
Each server that owes its report seeks the root in the index of each disk, and says if it has no copy there from before the recovery. It is believed only when its report would be.

The root *opens* when the log itself would, if those servers had reported. It then takes new IDs and gives listings and `not-found`, unless it turns out to be doubtful. Up to 16,384 roots can be open, and only writes open the second half of those.
