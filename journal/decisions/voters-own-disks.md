# When a voter's own disk hangs, rots or fills

## The problem

The log survived any two voters' failures, but the work around it assumed that a voter is either well or gone. Three cases in between stopped healing for good:

- **A leader whose fsync hangs** kept the lead, because a majority of the other four commits without it. Healing waits for the leader's checkpoint, which never came.
- **One flipped bit in a table** made its voter fail at each read of it, restart, and keep its seat. Nothing read the cold records, so rot could gather on all five.
- **Each election restarted a dead server's ten minutes**, as each restart of a server restarted its eight-day scrub. Regular maintenance could put off both for ever.

The alternatives below were rejected by argument, and not built.

## A hung leader

A plain timeout on the leader's writes would pass the lead round and round when all disks are slow, and each hand-over pauses proposals. So the leader
hands over only if its write has waited 2 s **and** the commit index has passed its own durable index, which shows that a majority has better disks.
In the test harness another voter leads within 3 s. On real processes, with a server destroyed one second after the hang and `repair_after` of 3 s, healing ended after 10 s.

## A rotten table

| Option | Verdict |
|---|---|
| The voter deletes its folder and is replaced as a wiped one | Three voters that each find one bad block would destroy the majority, although their logs are intact. |
| It asks for a snapshot and keeps its seat | It is the cheapest, but it stays on a disk that has begun to rot, and it needs a new path in the consensus code. |
| **It keeps voting, says that it is damaged, and is replaced like a draining seat** | Chosen. The new voter has caught up before the old one goes, so the majority is never thinner. |

A marker file beside the table carries the finding over the restart that a failed read causes. A damaged leader first hands over to a voter that is not damaged,
since a snapshot must come from a good table. Each voter also scrubs its table, because rot that is found on one voter at a time can be mended.

**What remains.** If all five tables are damaged at once, no snapshot can be sent even when the bad blocks differ. The voters then keep what they have, and `status` shows it.

## The clock of a dead server

Followers could gossip the silences, but that does not survive a power cut. A wall-clock time in the log would make a fence depend on clocks that agree. The leader
instead commits the *length* of each silence whenever it has grown by 2 s, and the next leader adds its own count. Time with no leader is not counted, so a cluster that
was off for a day fences nobody. A new leader listens for 3 s before it acts on an inherited count, in case the server is back. A seat needs no clock of its own in the log: the fence is the evidence.

## The scrub's cursor

Saving a cursor for the routine scrub alone was not enough, because an urgent scrub or a lapse starts a new walk from the first ID, and is itself cut short by the next restart. Every walk
is now a circle from one shared cursor. Our first version ended the circle as soon as its last page was listed, before that page was verified; the test that counts each copy found it.
