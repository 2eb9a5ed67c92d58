# Finding what a dead server held

**Problem.** A dead server held about 1.44 million of a shift's 288 million records (arithmetic). Finding them must not
stall commits, and the chunks with one copy left must come first.

| Option | Costs always | Costs at a failure |
|---|---|---|
| An index from server to ID | three more keys for each record, which would about triple the table and break 100 bytes a record (arithmetic) | nothing |
| Ask the other servers | nothing | 600 scans; a holder's note may be generations old, and nobody has a true count |
| **Survey the table** | nothing | one scan |

The survey ran at 2 million records a second on one core of a loaded machine (20 million in 9.9 s), so a whole shift
takes about 145 s (arithmetic). Rebuilding starts with the first slice. The price: until the survey ends, "one copy
first" holds only among the chunks found so far. The scan reads checkpoints on its own thread; it first asks for a
checkpoint, and the rule reports each later change by itself.

Three ways in which a plain queue would never finish, and what is done about each:

- A flapping server restarts the survey, which then never reaches the end. So a pass is a circle from wherever it is.
- Chunks whose holders are out of reach fill every server's share of advice. So after three failures they go last.
- Such chunks fill the bounded queue, and the next survey finds the same ones. So it starts at the first that did not fit.

## A bug that a test found

Pausing all five voters for twice `repair_after` got all twelve servers fenced. The leader noticed its own pauses by
the gap since its last tick, and this one had been paused before its first. It now counts from its election.

Two more were found by reading. Freezing the table for a snapshot waits for a checkpoint's fsync, and was done on the
thread that sends heartbeats. And a learner that answers but never catches up, as with a full disk, would have blocked
every later change of seats.

600 seeds of the voters' own fault test (eight cuts, pauses, power cuts, rollbacks or hand-overs each) then found nothing.

## The rules in detail, as of 0.3.0

### Seats

The leader takes one step at a time: **learner** (a new seat, on a healthy server in the rack with the fewest voters) →
snapshot → **voter** → the old seat is removed, [or before the promotion](driving-raft.md#reads-seats-and-snapshots) if the log would need the learner. It first signs a [voter certificate](../../docs/internals/security.md#voter-certificates) for the learner, and goes by the racks in its cluster file. It adds seats until there are five, or [seven](../../docs/internals/consensus.md#seven-voters), and replaces a seat that is:

| | |
|---|---|
| silent | for `repair_after`; for 10 s while its server is up; for a second if its server is wiped or fenced |
| unable to catch up | for `repair_after`, 30 s, and the time for a slow snapshot |
| a slow learner, while a successor lacks four voters | for 3 s and the time for a slow snapshot, if an untried server has room; the 3 s double each time |
| damaged | as soon as its voter says that it has found rot in its table |
| draining | at once |
| short of space | for 5 s, if some server has room for a voter |
| one of several in a rack | if a server of the cluster file in an emptier rack has been up for 30 s, and every voter has caught up |

With no server to spare, a wiped or damaged voter gives up its seat first and is then given a new one. One that is only silent does so after its server has been up for 2 s of that silence,
and has told of no shortage of descriptors or memory. A removed voter that returns is told
so by any voter that it reaches, or by the map.

Each voter reads 16,384 rows of its own table every second, which covers a shift's records in five hours, and goes on after a restart
from where it was. One that finds rot, this way or in ordinary use, keeps voting until it is replaced, and `status` lists it as absent.
An I/O error counts as rot if a second follows before a whole pass has been read.
It leads only if every other voter is damaged too. A leader whose log write has waited 2 s, while a majority of the others have stored more, hands over.

### Healing

After a fence, a return, a new incarnation or a drain, every voter surveys all its records, on six threads of low priority. So an election
needs no survey, and neither does a damage report. A voter that restarts makes a new one. The leader advises servers to fetch the chunks with one sound copy first, then two, then those
to be moved, and last those with none or with three failed tries. It prefers a rack that has no copy. The fetched copy
is claimed like any other. Healing has ended when `status` says `surveyed` and nothing is short.
