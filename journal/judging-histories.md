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
