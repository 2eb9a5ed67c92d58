# The receiver's cores, and their simulation

## The problem

The receiver holds the only copy of a frame, yet its logic could be tested only on real processes. It read the clock in 39 places, seven of its files formed a circle,
and it kept state in reference counts. About sixty of its bugs had each been found by a script written for that bug.

## Options

| Option | Against |
|---|---|
| Keep the tasks, put traits under them, and run them on Tokio's paused clock | The state stays spread over tasks and counts. A kill at an arbitrary point is hard to check |
| One state machine for everything, the steps in the cluster too | A look, a seat and a diverted write are each three to six calls in a row, which read badly as states |
| **State machines for what has timers and bounds, and plain async functions over a five-call trait for the steps in the cluster** | Two styles |

Only the last was built. `cores` has the link, the messages in memory, those in the spool, the names, the notes and the verdicts. The steps in the cluster read no clock,
so the simulation polls them by hand, and a kill is the dropping of their futures. The crate has not become smaller, as was hoped: it gained the seats, `join` and the lag, and explicit state takes more lines than a task.

## The simulation

A seed picks a detector (V1 or V2, with or without pings, heartbeats and a forwarder), one to three receivers, their spools' bounds, and 90 s of faults. The models say at the top of their files what they do.
The checker excuses a lost message only by a limit that the guide states, and only at the moment of the event. Seeds 0 to 599 run in CI, in about 12 s. Seeds 0 to 19,999 pass, with 160,000 kills and 8 million stored messages.

Each of twelve planted flaws must show under the expected name, at a seed that passes without it. All do within the first hundred seeds.

The simulation does not run the shell: ZMTP's framing, the spool's files, mounts, and the sending of other runs' spools. Their tests are on real processes.

## What it found

| Seeds | Flaw | Fix |
|---|---|---|
| 6 of 3,400 | Two shared series were joined, since TCP had heard from a detector that had restarted | [TCP's word counts only while the socket is empty](../bugs/interfaces/bug-stream-v1-joins-the-wrong-series.md) |
| 7 of 3,400 | A stop left a detector that answers no ping, with images queued, after two cuts in a row. The old receiver had the same rule | The detector's wait is counted from the first cut |
| 1 of 4,000 | A live connection was given up after a cut, since a sign of life had fallen into it and TCP then stopped probing | Anything sent counts as under way until a later ping is answered |
| 1 of 10,000 | A stop left a detector that answers no ping just before its repeat, since the one before had fallen into a cut of 0.8 s | Both waits allow for two repeats |

Two findings are limits. A receiver that is stalled cannot read the answer that proves its connection, so it stores a new shared series apart: the last series of such a seed therefore fits in memory.
And with no pings, a cut between two of TCP's probes cannot be seen, so what was dealt in the last 2 s before a stop may be lost. The guide states both.

**Wrong guesses.** Most of the first 81 failures were the model's: it dealt messages to the connection of a receiver that was dead, and blamed a kill for what a later power cut took.
The third flaw in the table was first blamed on a second cut that hides between two knocks.

## What it costs

30,000 images of 2 kB were sent at once to three servers, with development builds, on two cores of a busy machine. The receiver's processor time was 4.3 to 5.0 s (five runs), against 2.5 to 3.5 s before.
With `--spool-gb 0` it was 1.7 s against 1.3 s (one run each), or 14 µs more a message. One lock now orders all events, and the threads that hash wake three times as often.
The rest is probably more spooling, since a slower receiver has more messages wait 50 ms. Large images and release builds were not measured, and nothing was tuned.
[A later profile](../runs/breaking-the-receiver.md#processor-time) found the causes.
