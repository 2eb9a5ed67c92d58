# Holds are in the log

**The problem.** [Holds lived in the voters' memory](holding-runs.md). So "nobody holds this run" needed every voter, or most after 30 s, and `tier` stood still for 4 to 48 s after each failure of a voter. A restart of all voters forgot a paused client. The seal had no condition. And 128 names for each client forced the rest into a prefix, which held other people's runs.

| Option | Why not |
|---|---|
| Tell a majority, and ask a majority | A voter that has restarted knows nothing for 30 s. With a fault every 5 s, most voters always have. |
| Voters hand their memory on to each other | That is a replicated state, and there is a log for it. |
| Each voter mirrors all that it hears into the log | It needs no change in clients. But each hold is logged five times, and a dead voter's copy keeps a finished run for 30 s. Clients of 0.3.0 are served so. |
| A lease that the client renews | An idle cluster would write for ever. |
| **The client tells the voter that it uses, under its own random name** | Chosen. |

These were weighed, and only the last was built, with the third for old clients.

**How it works.** A client keeps its names in pages of 32, and tells a page when it changes, or when it moves to another voter. A rising serial orders the tellings, so lost, late and repeated commands do no harm. An empty page stays until its client goes, or a voter that was left would bring the old one back.
The voter that logged a page releases it when the client closes a sound stream, or else after 30 s in which it has not heard the client. If that voter is silent for 30 s, the leader does. Only time with a leader counts.

`SealIfUnused` carries the run's count, size and date as `tier` saw them. The rule drops it if they differ, or a page protects the run. The catalogue keeps a plain `Seal` with the same signature, so that programs of 0.3.0 read it.

**What it does not do.** A hold is not acknowledged, so one that is still on its way to the log stops nothing. A log that lives on its reserve takes releases and no holds, and `tier` then also asks each voter. Until `upgrade finish`, holds work as in 0.3.0.

**Cost.** Two or three commands for each client that holds anything, and up to ten a second while its holds change. The state machine's row grows by the held names.

**What failed.** At first every closed stream left its holds for 3 s, and `seal` then asked about a run whose `put` had just exited. For a stream that had stalled, 3 s were too few: one seed in 400 froze the voters, had the client give its stream up, and then paused it. And a new client spoke version 1 for its first 100 ms, so a voter that died in that time kept its holds for 30 s.
