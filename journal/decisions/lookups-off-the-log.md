# No disk on the thread that commits

**Problem.** A voter read its table on the thread that commits, up to 2,048 lookups a turn. With the table kept out of the page cache,
20 readers with 256 lookups each cut 10,000 writes a second to 97, and the leader changed.

| Option | Verdict |
|---|---|
| Send readers' lookups to 16 threads, and finish each on the voter's thread | A prototype: 7,141 writes a second, p99 2.2 s, on six cores. It mixes two moments of the log in one answer, and leaves listings and claims where they were. |
| Keep recent records in a persistent map, so that a snapshot is free | Not built: such maps insert at half the speed at best, and every commit would pay. |
| Apply entries on another thread | Not built: nearly all of the voter reads the state machine. |
| **Views for clients, and fetching ahead for the rule** | 6f12decd |

A *view* is a snapshot of the table, the layer being saved, and a copy of just those new records that its requests touch. It is made after
the majority's word, so its answer is that of one moment between question and reply, whatever is retired meanwhile. A snapshot is installed
only when the old table has no readers. For the rule, an entry is decoded when it enters the log, and its missing rows are read while it is synced.
A checkpoint overrules a read that it overtakes. Debug builds panic on any other read, so every test checks this. The simulator delays and reorders the reads.

**Result.** `bench workloads/cold-lookups.toml --fabric multicast --records 5000000 --cold-readers 20` on 32 cores, with all voters on one virtual disk. One run each:

| Clients' lookups run | Acknowledged | Frames lost | p99 | Elections | Lookups a second |
|---|---|---|---|---|---|
| on the voter's thread (the same build, patched) | 524 of 50,000 | 49,751 | 8 s | 0 | 18,000 |
| on workers | all 100,000 | 0 | 71 ms | 0 | 54,000 |

That build also had the three changes that [were removed again](log-with-many-servers.md). On four cores the writes alone take 94% of the machine, and with the readers frames are lost.

**What went wrong.**

- At first a checkpoint took its records out of memory at once. Late claims then needed fetches, and on starved simulated machines a backlog took 6.8 s to clear instead of 4.3.
  Keeping up to eight saved layers, and billing a fetch as one batch, brought it back to 4.3 s.
- Fetching a row for each of an ID's 248 runs made one test take 104 s. Now a fetch stops at the first deep run that is empty.
- Two vacancies could overlap, and the narrow one hid the wide one. No answer was wrong, but a row was read on the voter's thread, which simulator seed 156 showed. They are now merged (82d936de).

## Reading a listed run

A listing has every record, yet `get` asked again. Trusting the record alone could give bytes just after `retire` has returned, before the holders have heard.
So a client asks whether the *run* is retired, once for all the reads that began before the question (7a884716). A lone read asks while it fetches.
A chunk is looked up only if its listed holders cannot serve it. The gain in rate was not measured.
