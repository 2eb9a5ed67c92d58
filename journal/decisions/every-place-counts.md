# The log records every place of an archive

**The problem.** The log knew one place and one manifest. Readers could not turn to a second place, a second place with another layout could never take over, and `tier` could not tell which places an archived run had.

| Option | Why not |
|---|---|
| One layout for all of a rule's places | One bucket without conditional writes would pack the folder too, whose plain files are the point of it. |
| Sign a digest of the contents alone | A reader would have to read a whole index before it could trust one page. |
| A new kind of order | Clients of 0.3.0 outlast the upgrade, and could not decode it. |
| **Append each other place and its manifest to the order's text** | Chosen. An old client takes the rest for a mount point, which it does not use for reading. |

These were weighed, and only the last was built.

**How it works.** Each archive of a sealed run carries the earlier ones along, if they have the same chunks. In a log that `init` made they must have, and after `recover` the indexes are compared. A move of an evicted run drops only the place that it leaves.
A reader asks the next place when one fails or stands still for a second. `archive` and `tier` read through the same client, so one place mends another with no further code. For runs that 0.3.0 has evicted, the catalogue has the earlier order for the second place, and the scrub signs it in.

`tier` waits 20 s before it mends an evicted run. A mount that is away, or a restore that is under way, looks like damage for a while.

**Cost.** The text is bounded at 512 bytes, so places beyond about three are written and verified, and not turned to. A read that both places fail ends with the slower failure. After the upgrade, `tier` reads each archived run of a rule with two places once more.
