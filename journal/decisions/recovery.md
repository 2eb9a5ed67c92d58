# Recovering when the voters' disks are lost

**Problem.** With three voters' disks gone, chunks stayed readable by name, but writes, listing and healing stopped for good. Yet nearly all that the log knew is on the servers too: each
has an index of its copies, and marks those that are committed.

The options were weighed on paper. Figures for a shift are arithmetic: 288 million chunks on 600 servers.

## Where the records come from

| Option | Weakness |
|---|---|
| Backups of a voter's table | They lack every chunk since the backup, so one of the options below is needed anyway. |
| Force the surviving voters to be the whole log, as etcd does | Two survivors may both lack a commit, and with none there is nothing to force. |
| The command merges all servers' indexes into a table, offline | 864 million rows pass through one machine, with no way to resume. A server that returns later needs a second mechanism. |
| **A successor log, to which every server claims its copies again** | Every byte is read once: about an hour for 5.8 TB at 1.5 GB/s, on all servers at once. |

The last is the way in which every copy becomes a holder already: verify, then claim. The one new rule is that a single such claim may make a record. A late server does just the same, whenever it comes.

We considered skipping the verification, since the index alone would do. But the log needs about as long for 864 million claims as the disks need to be read, and an unverified rotten copy could
take a place and get a good one released.

A surviving voter's table is used as the starting point, because it alone can name the chunks that lost every copy. Only its last checkpoint is taken. Its log may have an uncommitted
tail, which could give an ID the wrong bytes, and the servers supply whatever the tail had.

## One seat first

The successor starts with one voter, and the leader adds four as it would replace dead ones. Founding five at once would have needed the table to be copied by new code, before any log ran.

## The order of things

1. **Retirements.** A server that missed a retirement still has that run, and would bring it back. So the command first carries over the signed retirements that the servers
   [archive](signed-retirements.md), and no server is admitted before that. It reads one archive of each length and checksum. It never signs anything itself, since a forged archive would then gain a signature.
2. **Marked copies.** Each proves that the old log committed those bytes.
3. **Unmarked copies.** A writer does not wait long for a silent holder, so an acknowledged chunk may survive only in a copy with no mark. But an unmarked copy may also be the loser of a conflict.
   The log leaves such claims pending until the marked copies are in. If three servers are lost, it then [withholds](../bugs/recovery/bug-recover-adopts-a-rival.md) them.
4. **Unknown IDs** may be `not-found`, and may be written.

Our first plan had one report for each server. It would have opened the log to `not-found` while unmarked copies were still waiting.

Each step waits for every server and disk that is not declared lost, [an empty one too](../bugs/recovery/bug-recover-takes-the-operators-word.md). At first it [tolerated two](../bugs/recovery/bug-17-recover-denies-an-absent-servers-chunks.md).

## Why two logs are never live

A server durably names the successor before it reports, and from then on never hears the old log. While any is missing, the successor accepts no unknown ID.
Of two successors of one log, [one yields](../bugs/recovery/bug-19-two-successors.md). Only an operator who declares living servers lost can break that.

We expected old voters to learn of the successor as any server does, by asking for maps when it has no leader. Three old voters that were merely cut off *have* a leader, and would never ask. So
the successor's leader keeps sending its map to every server that has not registered.

## Counters

Nobody knows the highest generation, session, seat or cursor that the lost log gave out, and a maximum over the survivors is not enough. Each counter therefore carries the count of recoveries in its high bits.
An inherited record's generation is raised when it is read, so the table is not rewritten. Old cursors are below the feed's start, and are refused as too old. Old seats are below the new ones,
so the code that retires a removed seat retires them too.

## What it did under load

Twelve real servers on one busy machine, with tmpfs, the relay and a debug build. Four writers wrote chunks of 1 kB, with retries and conflicts, and went on trying throughout. After 15 s every server
lost power, and the voters' folders were deleted. The chunk folders were kept, so every acknowledged chunk had to come back. Each history was then read back, audited and checked, with the outage
recorded as one fault that lasted until `recover` returned. Each row is one run.

| Voters lost | Besides | Chunks and retirements in the new log | `recover` took | Violations |
|---|---|---|---|---|
| 5 | | 124,037 and 0 | 11.9 s | 0 in 433,283 calls |
| 5 | About 200 runs were being retired a second | 13,635 and 3,091 | 4.8 s | 0 in 183,553 |
| 5 | Two servers were killed during it | 5,444 and 14 | 5.6 s | 0 in 250,741 |
| 4 | It was interrupted, every server lost power again, and it was repeated | 41 and 16 | 2.4 s the second time | 0 in 242,811 |
| 3 | | 5,773 and 14 | 5.6 s | 0 in 244,068 |

An earlier run of the last row was checked with no fault recorded. Besides the outage's refusals, the checker then reported one read of a run after it was retired, at about the time that the new
log came up. The checker allows that to a client with no majority in reach, but we did not trace it.

Nothing larger was tried. At that rate, on one machine, a shift would take hours, and writes of new IDs wait for all of it.
