# Ten thousand small writes a second

**Problem.** `workloads/log-overload.toml` was far from its 10,000 decisions a second. At 3,000 a second on tmpfs it
already took 13.5 cores, relay included: 4.5 ms of processor time for a write that averages 17 kB. No function stood
out in the profile. Sorted by thread and system call, it showed threads that woke, handled one message with cold caches
and slept: a log entry held 1.55 decisions, and voters with the relay's streams took 4.9 cores.

**Options.**

| | Cost | |
|---|---|---|
| A fixed batching timer | its whole delay, on an idle cluster too | rejected |
| A budget of turns a second for every driver | one writer with one chunk in flight makes about 30 events at the leader for each write (arithmetic), would exceed it, and would be slowed for no gain | rejected |
| Pacing claims, forwards and proposals in the cores | three mechanisms, and no help for datagrams | not built |
| **Naps that grow with the core's own rate of chunks** | up to 1 ms a hop, under load only | chosen |

A core says how long its input may gather (`Core::gather_for`, `wire::Bustle`): nothing below 400 kept chunks a second
on a server or 1,000 decisions on a voter, and 1 ms at 1,400 and 8,000. Its own timers still come first. Three smaller
changes went with it, and were not measured apart:

- The store writes light batches one at a time. Three lanes had each paid an fsync for one or two small chunks.
- A transfer that took one offer and one piece gets no `Release`, as the writer's next offer releases it. That is 6 of
  a write's 21 deliveries (arithmetic).
- The client's 25 ms review skips writes that only wait. It had been the top of the profile once thousands were queued.

| On tmpfs, no faults, shared machine, one run each | Rate | Cores | For each write | Decisions an entry | Median wait |
|---|---|---|---|---|---|
| Before | 3,000 | 13.5 | 4.5 ms | 1.55 | 4 ms |
| After | 10,000 | 17.7 | 1.8 ms | 20.7 | 25 ms |

The rates differ, and batches grow with the rate by themselves, so the table overstates what the change alone gains.
The old code was run at 10,000 only while starved of processor time, where it made 1,532 a second on disk. Of the 17.7
cores, the relay has 4.9 and the load generator 1.9.

**The price** is in the last column, some of it from other work on the machine. The simulator does not nap, so its waits
at these rates are a few milliseconds too short. Closed loops of small chunks were not measured.

**Wrong guesses.**

- Skipping the `Release` of *every* one-piece transfer failed seed 47 of `every_write_ends_after_any_mix_of_faults`. A
  spare that has lost the piece keeps a share of its port until it is released, which may be why. Now any trouble means
  a `Release`, and the test passes unchanged.
- Polling no sooner than verdicts usually take looked like a cure for overload. It was dropped unmeasured, for
  [the allowance](log-overload.md), which bounds the open transfers themselves.
- After the change a run still made only 3,681 a second, on 6.4 cores, and we looked for a saturated thread in the
  relay. The kernel was sharing the machine by login, whatever the priorities. The same binary made 10,000 once it got
  the processor.
