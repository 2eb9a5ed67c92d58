# Groups of followers

**Problem.** In a trial, eight workers shared a run by index, and killing one left 289 of 3,000 frames undone. Claiming each frame with a `put` managed 90 frames a second, and such claims never expire.
The aim was 100,000 small frames a second, at least once, for far less than a record each.

## Where the progress lies

These were weighed, not built.

| Option | Weakness |
|---|---|
| Claims as chunks, one for a batch | Workers need a writer's key, and a place outside a sealed run. Each heartbeat is a record for ever |
| A register in the log that workers compare and swap | All but one of the workers that race must try again, each with the whole state |
| A dealer in the leader's memory, saved now and then | An election deals frames twice although no worker has failed |
| **A rule in the log** | A heartbeat is a command: one a second for each worker |

The state is that of Kafka's share groups (KIP-932), turned inside out: a frontier, and the spans below it that each worker holds. What is done takes no room. A worker's *turn* reports spans, asks for more and is its sign of life.
Turns are numbered, so a repeat gets the same answer. The rule reads no clock. A worker asks it to expel those who have had no turn since a log index that it saw ten of its own heartbeats ago, so an outage expels nobody.

## What is dealt

| Option | Weakness |
|---|---|
| Frame numbers | Each missing frame is a hole for ever, and a dead host among two makes every other frame one |
| IDs that the voter reads from the feed | A disk read on the thread that commits, and voters know nothing of packs |
| Whole commits | A pack of 976 frames is 100 s of slow work for one worker |
| **1,024 positions for each commit** | Each worker reads the whole feed of its run |

Workers propose where to cut, and the log takes the first cut beyond its frontier, so racing workers all succeed at once. A frame of a series belongs to the commit that made it whole, which every worker works out alike.
A late frame is then simply a later commit.

A worker that starts before the detector cannot know that the run will be a series. When it is dealt one of the series' chunks, the log renames its group to one of frames. Positions are the same in both, so every worker keeps what it holds.

## What the model found

Its first version demanded that no flushed frame is delivered again. A worker that is paused, expelled and woken reads what it was dealt before it hears of that. No protocol without a clock prevents it, so the promise is that the frame is not *dealt* again.

A later seed showed that a flush could succeed for a ticket from before an expulsion. Acknowledging such a ticket now fails the next flush. 3,000 seeds of each kind pass.

## Measured

Eight processes of Python and six servers, all on three cores of a busy Zen 5, with data in memory. One run each.

| | |
|---|---|
| 200,000 frames of 4 kB in a series, from joining to leaving, each checked to come once (`scripts/interfaces`) | 136,000 a second |
| 20,000 chunks of 16 kB, with `get_many` | 10,200 a second; a Rust reader alone gets 24,500 |
| Takes for a backlog of 100,000 frames | 88 |
| Takes for 4,000 chunks that come at 1,000 a second | 268 |

Each take is one command. Heartbeats, takes that lose a race and acknowledgements that travel alone were not counted. A stream so slow that frames come singly costs a command or two for each, but no row.
