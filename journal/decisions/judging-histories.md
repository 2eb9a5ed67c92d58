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

## What the checker excuses, as of 0.3.0

| | Excused when |
|---|---|
| `no-majority` | Within the last 2 s, the client was stopped, or half of the voters were unable to vote or out of its reach. Slow links and slow disks are no excuse; a hung disk is. |
| `unavailable`, for a read | The same; or within the last 2 s every copy was destroyed or out of reach. If the call took a second or more, slow links and disks count too. |
| The same, for an acknowledged chunk | Also, no holder was both connected at the acknowledgement and in reach of the reader. |
| `busy`, for a read | As for `unavailable`; or the history shows an overload, in that some other call was waiting that was to be over 500 ms late. |
| A read with no answer | As for `busy`, if it was open for a second; or its client died; or the run ended within 2 s of its start. |
| 4 s in which a waiting writer has no write settled | The writer, half the voters, or all but two servers were down or slow, or had been within 2 s; or the disks may have been full. For a writer whose usual write is slower, the limit is three such writes. |
| 8 s in which one write waits while eight later ones, at least as large, are acknowledged one after another | The same. |
| Either, or `unavailable` for a write or for an ID that no call had shown to be committed | Most voters had lost power or their disks at once, and three servers that were not fenced then had not been in touch for 2 s since. |
| A lost chunk | Faults destroyed the copies of all three holders, with no time to heal in between. |
| An acknowledgement in a minority | It came within 2 s of the cut, for bytes that were first sent before it. |
| Bytes of a retired run | The reader or a voter was under a fault, or had been within 2 s. |

| What a fault leaves behind | Ends |
|---|---|
| A process that is starting | 1 s after it was started. |
| A voter that lost power, and so may have an old disk | When it and all other voters begin 2 s of being up and connected. Of more than three, one may have lost its disk instead, or one may be away if none of the rest is in doubt. |
| A voter that lost its disk | After a majority has had `repair_after` and 2 s to replace it. |
| Copies that a `wipe` or `rollback` destroyed | After `repair_after` and 30 s with no fault. |
| `bit_rot` | With the run, since only a scrub finds it. |
| Full disks, with `cluster.disk_gb` | When the copies take under half of the space, counting a retired run's for 10 s more, unless all but two healthy servers were seen to lack room and were each acknowledged to hold copies that take nine tenths of a disk, with their headers and the ends of segments that they leave unused. The simulator also records when each server has room, and three healthy servers with room leave no excuse. |

A burst of loss under 100 ms excuses nothing. A voter on a lossy link counts as down only while one of its streams is stopped for 0.6 s or more. Overload excuses `busy` and slowness, but not silence, `unavailable` or

## The limits of each promise

**An acknowledged chunk is verified and fsynced on three servers that a committed record names, and survives any two failing.** A holder may die between its last word and the acknowledgement; it is then one of the two. A chunk is short
of a copy for `repair_after` plus the rebuilding. When two puts of the same bytes run at once, or one takes effect after it was refused, or a copy is moved just then, a put may be acknowledged with a
holder that has just been replaced. The record then names three servers that have the chunk.


**What was once acknowledged or read is never `not-found`.** The limit of old disks, below, applies. `init` refuses if a running server remembers this one, or belongs to a recovered cluster. If none answers, running it again on emptied voters founds a log that
knows no chunk. That log gives no `not-found` and takes no ID while any server of the cluster file is unheard or of another founding (`a_second_init_neither_denies_nor_changes_the_chunks_of_servers_that_are_off`),
and no `not-found` while it knows of one such founding (`a_second_init_deletes_nothing_and_denies_no_chunk`).


**Only the majority takes writes, and it goes on while it has three healthy servers.** A write that the majority decided just before the cut may be acknowledged just after it. The checker
allows a stall of 4 s, so it does not vouch for the 2 s of a frame; `frames_lost` counts those.


**The minority refuses writes with `no-majority` within 2 s.** That leaves every write 600 ms for a busy host. A writer that is itself stopped for over a second of the two is late, since it must ask
before it can know. A majority that gives no sign for 1.4 s [cannot be told from none](../bugs/consensus/bug-slow-majority-or-none.md). One whose proofs keep coming late
is `busy`. So if a cut comes while they are late, the writes of its first 1.7 s [can end as `busy` too](../bugs/consensus/bug-busy-in-a-slow-minority.md).


**The minority serves committed chunks: to a new client, with no voter, and after the holder restarted.** A chunk that is committed but was never acknowledged is `unavailable` if no voter and no holder on the reader's side has heard of the commit,
even if it was read elsewhere. That is [an open bug](../bugs/consensus/bug-unacknowledged-chunk-in-a-minority.md). After an upgrade or new keys, a copy that has yet to earn its [receipt](../../docs/internals/security.md#receipts) needs a voter or a second holder there. A new client needs one server of its cluster file on its side, and over a second for each read.


**A node with an empty or old disk catches up before it votes or answers.** Any two old voters' disks are safe whatever the timing, or one of three voters.
More, a wrong `--trust-disk`, or [a voter resumed from a snapshot](../bugs/consensus/bug-resumed-voter.md) that nothing can notice, can lose commits; see [consensus.md](../../docs/internals/consensus.md). The servers then [notice](../../docs/internals/placement.md#a-log-that-went-back), and the log denies nothing, takes no new ID and frees nothing until
`recover` (`a_restored_log_stays_closed_however_slow_the_servers_that_know_are`). If the disks were put back as whole images, it [can miss that](../../docs/reference/known-issues.md) while all the servers that know are silent, and unknown to those disks and to the cluster file. Emptied voters give no wrong answer, but
three of them stop the cluster until an operator runs `recover`. So replace one disk at a time, and wait until `status` says `healthy`, which counts only processes and disks that the log has registered; it misses a seat
after 150 ms. An emptied seat is replaced in a second or so, but only after 10 s if the leader did not see the disk change.


**A power cut of the whole cluster recovers with no operator.** All five voters must answer, or six of seven; one whose server runs with an empty or damaged folder has, but [two such](../../docs/internals/consensus.md#empty-and-damaged-disks) need `resume`. Until then, or until an operator runs `resume`, writes fail
with a `no-majority` that says so. The same holds if a voter's machine reboots while two others are dead and not yet replaced, or two reboot while one is.
A process that restarts with no reboot needs nobody. After a power cut, the log also waits for every server, until `resume`. The setting [`copysets`](../../docs/operate/availability.md#when-writes-wait) shortens both waits.


**Lost copies are rebuilt and dead voters replaced; servers can be added and drained under load.** Rot that nobody reads waits for the routine scrub: eight days for 5.8 TB, by arithmetic. The checks ask for a scrub
before they audit, so they do not time that. A client whose file lists no living server cannot find the cluster.


**A full or failing disk takes that disk out of writing, not the cluster.** Chunks leave 128 MiB for the log. If something else fills the disks of three voters, nothing can commit. A disk that
hangs counts as failed only after 60 s without progress, at the start too, though after 2 s the server's other disks take its writes. A failed one is not tried again until a restart.


**Writes slow down or get `busy`, nothing acknowledged is dropped, and a sender keeps to its rate.** The bound holds over 100 ms with a burst of 256 KiB. It is for each client, not each host. It is an [open bug](../bugs/transport/bug-small-chunks-exceed-the-rate-bound.md) that handshakes, about 15 kb/s of heartbeats, and what a read sends to holders go round it.


**Loss causes no NACK implosion or collapse, and one slow receiver throttles nobody.** At full size this is shown only in simulation. Behind buffers of a few packets, ports fill an uplink by losing 10 to 20% of their packets, and a write in the first seconds can wait over 4 s.
Large chunks that share a full port can wait 4 to 8 s, with loss or without.
With a dead server and no rate bound, or under storm control, goodput can be low too: see the [known issues](../../docs/reference/known-issues.md).


**A sealed run takes no new ID, and an evicted one keeps every ID's content.** After an eviction the data is as safe as the archive, which `tier` and `scrub --archives` read again.
After `recover`, a sealed run gains only chunks that it had when it was sealed, and no run is sealed or archived while it may lack one.


**`recover` brings back every acknowledged chunk that still has a copy.**

- [Five limits](../../docs/operate/disasters.md#what-no-recovery-can-do) hold for any recovery.
- A last copy with no valid [receipt](../../docs/internals/security.md#receipts) could be a stolen key's lie. The log neither locates nor heals it until every server has reported or is declared lost.
  Only a copy whose holder has not caught up after an upgrade, new keys or a change to `voters` lacks one, and `status` says when none is left.
- If the successor loses its majority while it still has few voters, run `recover` again.
