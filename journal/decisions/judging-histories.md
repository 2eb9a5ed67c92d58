# Judging a history

**Problem.** A checker that excuses too little cries wolf and gets loosened; one that excuses too much passes
anything. It also has to take millions of calls, from machines whose clocks disagree.

**No search.** A general linearizability checker searches over orders. A chunk changes once, from absent to
present, and its generation only rises, so it is enough to compare each answer with the earliest answer that
knew more. That is one sort by ID and one pass.

**Clocks.** The options were one shared clock, or ordering only each host's own calls. The first rules out real
machines; the second misses "a writer is acknowledged, then a reader is told `not-found`", which is the main
promise. So each call is widened by its host's stated error, and each host is checked again with no error.

**Two times for each fault.** Demands on a minority use the time in which the cut surely held. Excuses use the
time in which a fault may have been felt, with 3 s to recover.

**Progress.** The first idea was that every write must settle by the end of the drain. But a workload may offer
four times the capacity on purpose, and then a backlog is the right behaviour. The rule is silence instead: a
writer that waits, could write, and has nothing settled for 4 s. A single stuck write shows too, once the others
are done. The report counts `unsettled` writes separately.

**Hashing.** Writes are hashed after the run, by making their bytes again from the seed. That costs the measured
time nothing, and does not trust the client's digest.

**Wrong guesses.**

- The first draws wiped any two voters among any other faults, and 5 of the first 200 seeds never had a leader
  again. That is the stated price of the old-disk rule: with two seats lost, a third voter that restarts finds
  too few to vouch for it, and an operator has to. Draws now stay within what must heal unattended.
- Drawn seeds did not catch two planted flaws. Bytes served before commit are invisible to our own client, which
  never asks for them, so the simulator now does ask. A voter that votes on an old disk needs three faults in
  one order, and has a workload of its own.
- Recovering a copy of three stores at one acknowledgement in 16 made `chaos.toml` quadratic. It is now 32 a run.

## The checker excused too much

**Problem.** An outside review spoiled good answers in a real history. Every wrong answer was caught, but only 51% of the
reads that were turned into `unavailable`, and none that were turned into `busy` or left unanswered. `no-majority` for a write was
never a violation, and a fault on any one voter excused `unavailable` everywhere. So a cluster that collapsed under overload,
and said `no-majority` with all five voters up, could pass.

**Options.**

1. Keep the old test, "some fault overlaps the call", and count voters properly. A call that was open for 5 s would still be
   excused by a fault that ended in its first millisecond.
2. Judge a call at its end, and make every excuse a value that names a fault and a time. A rule can then excuse nothing
   without saying why. We chose this.
3. Have the voters record when they had a leader, and compare. That trusts the system under test, and a cluster that loses its
   leader for no reason would excuse itself.

**The rule for old disks** was the hard part. A restarted voter is up but may not vote until three others have answered it, and a
voter that lost its disk answers nobody until it is replaced, which takes a majority. The old checker treated every voter that an
unbroken chain of faults had touched as absent for the whole chain. The new one works out when each absence must have ended, in the
order of time, and so also knows the one case that never ends: two lost disks and then a restart.

**Result.** In a recorded run of 12 real servers with four faults, one of which takes the majority away for 2 s:

| Good answers turned into | Caught | Passed, all within the outage and the 2 s after it |
|---|---|---|
| Reads: `unavailable`; `no-majority` | 332 of 380 each | 48 |
| Reads: `busy` | 319 of 380 | 61 |
| Reads: no answer | 378 of 380 | 2 |
| Writes: `unavailable`; `no-majority` | 81 of 100 each | 19 |
| `not-found`, `retired`, other bytes | all 1,130 | |

**A wrong guess.** We expected the stricter rules to fail many drawn seeds. One of the first 1,000 failed: after three voters' disks
had hung for 6 s, the next election took 2.3 s.

**False alarms that the new draws raised.** Each was traced, and the history was then given the fact that it lacked.

- A cluster of three voters and a learner was taken for one of four voters. Histories now name learners.
- A drain outlasted its fault, because a partition kept the admin from calling it off. The fault now lasts as long as the drain did.
- Disks of 1 MB were full at under half of their size. The simulator now leaves each disk's fixed overhead out of the space that it states.
- A disk that had hung for over a minute kept its surplus copies, as a server does not try it again until it restarts. The simulated operator now restarts it.
