# Clients hold the runs that they use

Since version 2, [the log keeps them](holds-in-the-log.md).

**The problem.** `tier` took a pause for the end of a run. With the rule from its own help, it sealed a proposal under a connected receiver, and none of the next 500 images was stored.
Three earlier fixes had each lengthened a guess: three times `archive_after_s` under a full quota, ten times for a series that lacked images. Each left a script that outwaited it. Only the client knows whether more will come.

| Option | Why not |
|---|---|
| A lease in the log | It needs a new entry and table format, an expiry that rests on a clock, and a log with room. A hold is wanted most when the cluster is full. |
| A marker chunk in the run | A full quota refuses it, and a dead client leaves it for ever. |
| Every client holds each run that it has written to | A gateway or an acquisition daemon would keep all its runs open for ever. Holding only the last one would still keep that from its archive. |
| The client tells only the voter that it uses | `tier` could seal nothing while any voter is silent. |
| **The client tells every voter, which keeps that with the stream** | Chosen. |

These were weighed, and only the last was built.

**How it works.** A client already keeps a stream to each voter. It sends its whole set on each new stream and at each change, at most ten times a second. A voter drops the set with the stream. Beyond 128 runs the rest are told as one common prefix, which protects more and never less.
`tier` asks every voter, and any hold is a veto. It believes "no hold" only if all voters have run with a leader for 3 s, or most for 30 s, by when a connected client has replaced a dead stream in reserve. It asks again after it has proved the places, just before the seal.
A run ages from its last hold, so a receiver that restarts finds its proposal open.

**What it does not do.** A hold covers the runs around its own, and not those within: a receiver holds its proposal, and its finished series must still be archived. The log does not check holds, so one that is taken in the milliseconds between the last question and the seal comes too late, as one just after would.
A client that has been silent for 30 s is not connected. Time decides that, since nothing else can tell it from a dead one.

**Cost.** Waiting series that fill their own quota now stay open until an operator acts, where `tier` used to seal and evict them. `chunkcast_tier_held_runs` shows that. A new cluster seals nothing for 3 s.

**Tests.** `tier-seals-a-live-proposal`, `tier-seals-a-paused-writers-run` and `tier-seals-a-series-that-waits-for-its-quota` in scripts/repro. All three failed before.
