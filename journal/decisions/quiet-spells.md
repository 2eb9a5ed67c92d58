# A run is sealed by a quiet spell that `tier` has seen

**The problem.** A run's age was `tier`'s calendar less the leader's. A wrong clock sealed a run with a frame every half second, and a full spell counted as quiet once it was over.

| Option | Why not |
|---|---|
| Keep the calendars, and bound the age by the last change seen | A `tier` that has just started has seen none. |
| Ask the leader for its time | Its clock may have jumped since the commit, or the leader changed. |
| Count from `tier`'s own start | `archive-soak` kills `tier` every 0.1 to 5 s and wants runs sealed after 2.5 s. By arithmetic, one gap in five would outlast the 6 s in which that cluster fills. A `tier` that restarts daily would never reach a rule of two days. |
| The voters' steady clocks | They know when a run last changed, but not when it was last held or the cluster was full, without state for each run. |
| **Sum the times between surveys, and hand the sum on in a file** | Chosen. |

These were weighed, and only the last was built.

**How it works.** An interval counts if both of its surveys found the cluster in service in one term, the run unchanged and unheld, and `tier` was not late. Full intervals go to a second sum, which counts only for the idlest run while the cluster is full, since some run must go. If it cannot, the idlest of the next rule counts too.
The sums lie beside the scrub's ledger, with the log's founding and each run's count. Losing the file only delays a seal. Evicting early loses nothing, so it still goes by the calendars for a run that this process has not seen change.

**Cost.** The first `tier` of a cluster waits `archive_after_s` even for runs that are years old. While runs are quiet, it writes one small file at most 20 times in each `archive_after_s`.
