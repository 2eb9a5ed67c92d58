# One way to become a holder, and one way to lose a copy

**Problem.** Five things create or move copies: a write, a retry, a rebuild, a drain, and a server that
comes back. Each can race with the others and with a crash. A release meant for one claim must never
free a copy that a later claim rests on, and a late duplicate of a released claim must never count.
This was settled on paper before any code, so the numbers here are arithmetic.

**Options.**

| | State in the log | Weakness |
|---|---|---|
| Remember each released claim | a tombstone for each surplus copy, kept for an unknown time | when may one go? Any answer is a clock |
| Exactly-once numbers: the log takes only the next | 8 bytes a server | one dropped batch blocks all later claims of that server, and a repeat needs its old outcome remembered |
| **Rising numbers, and a repeat is a new claim** | 8 bytes a server | a repeat costs a log entry |

**Choice.** The third. The log ignores any number that is not the server's highest so far, and computes
an outcome from its present state, so it remembers nothing about finished claims. The server hears only
the outcome of its newest claim for a chunk. Both safety rules then take one comparison each.

Because a repeat is just another claim, so is everything else. A rebuilt copy is claimed like a written
one, and the rule lets it replace a holder that is not sound. A server back from a fence claims its whole
disk again and is told which copies to free. There is no "move" or "delete" command to get wrong.

**Old disks.** Three ways to notice that a server's disk is an older copy of itself:

- *A boot counter* misses a copy taken during the same boot.
- *Compare the disk with the log at every start* needs an index by server, three more writes for each
  record, and 1.5 million comparisons at each restart.
- *A mark*: the store counts durable writes, claims carry the count, and the log keeps the highest. It
  costs 12 bytes in each batch. This is what we use.

**A wrong first draft.** The mark was a plain count. Two histories can branch from one old copy, and the
abandoned branch may count higher than the one that claimed; restoring it would pass. The mark is now
(session, count), and a session is on the disk before anything is claimed in it.

**Cost.** A rolled-back server reads its whole disk again before all its copies count. At 100 MB/s a
shift's 5.8 TB take 16 hours, and healing from the other holders will usually be quicker.
