# Late copies: what a mark's age, a decision and a seal's count prove

## The problem

Release 0.3.0 refused every mark that was older than a decision, a seal or the upgrade, and overwrote it. That assumed that each log renews all marks before it takes such an order.
Full disks and absent holders break that. An independent test of recovery got `not-found` for 23,000 of 25,000 acknowledged chunks, with every disk present.
The model and the simulator had never drawn a full disk, a drain or a rebuilt index, and their judges excused a refused mark.

## The rule

- A marked copy makes a record unless its ID has other bytes. Its age only ranks rivals.
- A mark from before the last log is withheld at first. When no running server has marks left to report, the servers with the youngest such marks report again, and then those with the next age.
- If a decision, a seal or the upgrade is younger than the mark, its ID may have had other bytes. The mark then also waits for the missing disks, or for the operator.
- So a decision begins with an entry of the catalogue that gives up those rivals. The second reports follow, then the fillers, and then the decision.
- Another entry voids a seal's count before the run takes an older mark or a filler, or loses a doubtful inner run.
- A decision keeps the unmarked copies that it gives up. The log lists them, so that ordinary leftovers are still freed.

## What the model showed

It now draws full disks, drains, rebuilt indexes, and stories in which the holders of a chunk are lost several times over. The table has the histories until the first broken promise.

| Left out | Histories | What breaks |
|---|---|---|
| Old marks are kept (the rule of 0.3.0) | 17 | a marked copy is not read |
| They void the count | 131 | `not-found` |
| They await missing disks | 318 | two contents |
| They take turns | 3,965 | two contents |
| Giving up the rivals is an entry of the catalogue | about 22,000 | two contents, one log later |

With single steps alone, three of those five were not caught in 60,000 histories.

## Options that were rejected

| Option | Why not |
|---|---|
| A server saves `reported` only once its marks are renewed | It misses absent holders and the marks that are stale today, and a full disk would keep the log shut. |
| Leave an old mark `Pending` | A walk has 64 claims open, so the server's younger marks would never be reported. |
| List the IDs that wait | The list has no bound. A set of servers and ages has. |
| Every old mark awaits every disk | It is simpler, and also covers a run that once looked new. But after two recoveries in quick succession nearly all marks are old, and one lost disk would make every chunk unreadable until a decision. |
| Take the decision first, and the second reports afterwards | A filler would take the name of a pack whose sound copy waits on a running server. |
| Give up the rivals in the log's memory alone | The next log does not know that the older bytes were read, and adopts the younger ones. |
| Mark given-up unmarked copies as superseded | `salvage` would put back the bytes of refused writes. |
| Keep every leftover under a decision | After `--reopen ''`, no failed write would ever be freed. |

## Cost

- A server with old marks whose IDs no younger mark names verifies its copies once more for each age. If a disk is missing, it does so again for each decision.
- A voided run is doubtful in a later recovery until every disk has reported.
- Given-up unmarked copies stay until `discard` or `retire`. They do not count as unexplained, since every recovery under load leaves some.
- If the younger bytes of an ID are given up too, it can get its former bytes back.
- It is part of version 2. `upgrade finish` has the servers with unexplained copies report again, which brings back what version 1 refused.
