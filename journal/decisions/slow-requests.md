# Where the slowest requests came from

**Method.** One kind of fault at a time, ten times in a run, at 300 chunks of 4 MB a second on 24 simulated servers
with 10 Gb/s links; then the slowest calls of the history beside the faults. Real processes ran on a machine that
others were using. Simulated figures are marked *sim*. [journal/runs/tails.md](../runs/tails.md) has the results.

## A frozen voter or holder

A fifth of all servers and clients are attached to each voter, so one frozen follower delayed writes by up to 84 ms
and reads by 70 ms (*sim*): 30 ms between pings, then 60 ms of patience, and 100 ms more if the next voter was frozen too.
All its guests then moved to the same neighbour. A holder was given 40 ms plus twice the chunk's usual time, which for
a new client and 4 MB is 104 ms (arithmetic).

| Option | For | Against |
|---|---|---|
| Send each claim through two voters | no wait at all | doubles the log's intake, for a rare event; not built |
| A fixed 20 ms | simple | a busy voter would lose all its guests at once, and they repeat their claims; not built |
| **Twice the slowest recent answer, 20 ms at least** | a false alarm puts off the next | a slow answer blunts it for a few seconds |

A reader now pings a holder ahead of a large read, so the same patience serves for any size. With one follower frozen
ten times, the p99.9 of writes went from 33 to 20 ms and the longest read from 70 to 30 ms (*sim*).

## A read that waited 1.4 s

Seen only with 30 ms fsyncs and a frozen leader. We first blamed the voters' read rounds, which expire after 1 s. But all
the slow reads were of two chunks. Holders refuse until they hear of a commit, and with only a frozen holder left the
fetch waited for that one to wake. Asking the others again brought the longest read from 1,404 to 407 ms, which is the election.

## A disk that crawls

The simulator met the target here (p99 13.4 ms against 9.7), and real processes did not: 103 against 47. Of the 28 slowest
writes after the warm-up, all fell in the five seconds of slow disks, and none in the kills or pauses. They came all through
those seconds, so writers kept choosing the slow disks. We tried two things, and judged them also at 86% of the peak of 100 MB/s disks
(*sim*, five seeds):

| Change | p99 there, ms | Kept |
|---|---|---|
| none | 489 to 686 | |
| **A spare replaces a keeper whose answer to the offer shows a slow disk** | 494 to 638, lower in four seeds | yes |
| A server believes one slow sample at once, and remembers it twice as long | 516 to 2,438, with 67 frames lost in one | no |

The second makes busy disks look slow, and leaves them idle. With both, a relay run had a p99 of 87 ms against 47, but about as many
slow ticks as before, so **the main cause is still open**. Its writers sent 1.022 bytes a byte against 1.012, which points to hedges by
unicast. Our guess, untested: on a crowded host some ports are wrongly judged slow, a slow port outweighs any disk in the choice of
keepers, and a spare that has left the pace set cannot take over.

Where ports are the bottleneck there was another cause: writers narrowed to a half with a slow disk in it, and then added a
unicast. Leaving such halves out took the p99 near the peak from 651 and 500 ms to 238 and 374 (*sim*, two seeds).

**Not cured then** ([it is now](disks-at-their-peak.md)): with the disks themselves at over 90% of their peak, a slow one still held single writes for 2.6 to 5.8 s (*sim*).
A keeper is late only after twice the usual wait, and that is already half a second. Hedging sooner lost hundreds of frames
([hedging.md](hedging.md#hedging-on-the-disks-own-reports)).

## Rebuilding did not yield

A server counted as busy only with 24 MB waiting for its disk, far more than half load brings. So rebuilding ran at full
rate, four chunks at once on each server. Now it takes one chunk, then rests in proportion to the time that took. That needs
no baseline and no knowledge of what the bottleneck is. On `rebuild-under-load.toml` (*sim*):

| Rest | Disks of 200 MB/s: p99 ms, MB/s rebuilt | 1,500 MB/s |
|---|---|---|
| no faults | 86 | 9.6 |
| none, as before | 119, 880 | 14.3, 1,118 |
| as long as the turn | 95, 382 | 12.4, 1,118 |
| **three times as long** | 87, 201 | 12.4, 838 |

The cost is a longer time with two copies, in a small cluster with slow disks. It grows no worse with size, as every server rebuilds.

## Suspects that we left alone

- **The roll call** waits 135 ms for a holder that dies between its claim and its note, and is the longest wait in most runs
  without an election. Remembering silence between writes would gain little: later writes avoid that server, and those that
  it caught all wait at the same time. A shorter wait would take a holder that the scheduler has held up for one that is cut off.
- **Elections.** A killed leader resets its streams, and writes stall for 16 ms (*sim*). A frozen one costs 250 to 400 ms of
  silence, which is what keeps a loaded machine from false elections. The vote and the first commit must be durable: the longest
  stall after a freeze was 342, 491 and 773 ms with fsyncs of 5, 30 and 100 ms (*sim*).
- **Finishing open writes before a stop.** A rolling restart lost no frame as it was, and its longest wait was one roll call.
- **The first 0.8 s of `collapse.toml`** was no timer. Each writer opened four transfers at once, so 32 shared each port and all
  ended together: 32 × 40 ms (arithmetic). That is a matter of rate control.

## The search

A run of 24 s hides an overload of up to 8% in the writers' 2 s of buffer, so "no frame lost" alone would flatter. A probe also
fails if the median of its ticks' p99 rose, from its first tenth to its last, by over 1% of the run. That uses only the report,
so an older binary is judged by the same rule.
