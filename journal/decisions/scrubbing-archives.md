# Scrubbing archives

**The problem.** An evicted run had one copy, and nothing read it again. Servers cannot, since they have no access to archives, so `tier` does. The question was where its findings and its position live.

| Option | Why not |
|---|---|
| A flag in the run's signed order | `status` would have to page through all orders, or the table would need a new index. |
| Marker chunks | A full cluster refuses them, and a rule for `*` would archive them. |
| A position computed from the calendar | Runs whose turn falls in a downtime are skipped. |
| A file on the host of `tier` | It needs a new setting, and a second host starts from nothing. |
| Voters' memory alone | A power cut makes a damaged archive `healthy` until the next pass. |
| **A ledger in the rule's first place, and a copy of its findings in the voters' memory** | Chosen. `tier` tells the voters whatever the status lacks. |

These were weighed, and only the last was built. While its ledger cannot be saved, the scrub stops at its first finding, so a place that is away does not have every run called damaged. Damaged archives are read again for a tenth of the time at most, so a mended one clears by itself.
Plain `scrub` still reads only servers: a script that runs it should not begin to recall a tape library. `scrub --archives` does that.

**Two places.** The log records one archive of a run. A rule with several places archives to each, the first last, and verifies them all before an eviction. Recording all of them would have changed the signed order. So readers do not turn to the second place by themselves; `archive RUN SECOND` turns them.

**Limit.** If all voters restart while no `tier` runs, `status` forgets the findings until one does.
