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
