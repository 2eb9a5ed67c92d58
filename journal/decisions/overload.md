# Overload that fed itself, and the window that ended it

## The problem

Three seconds with no majority, at half of capacity, tipped a healthy cluster into a collapse that lasted until the writers gave up. This is
`catch-up.toml` on the relay at commit fcad07b, in MB/s for each second, with 96 offered throughout:

    95 96 95 97 96 | 0 0 0 | 27 120 42 35 19 11 8 3 11 26 17 14 11 5 1 0

The machine dropped 5 million datagrams, 60% of the writes were never acknowledged, and clients were told `no-majority` with all five voters up.
We knew the cause from a profile and from one experiment: holding each writer to 256 open writes cured one run. Every open write polled on its own
timers, and asked its holders every 15 ms whether they had marked the commit. Late answers made servers look dead, which drew hedges and
probes. Late voters drew handshakes and repeated claims. So waiting made work, and the work made more writes wait.

This entry is about the writer's side. The [index](../README.md) lists the entries on the voters' side, on the checker, and on
[the simulator's processors](simulated-processors.md), without which no seed could show the collapse.

## How many writes may be open

| Option | For | Against |
|---|---|---|
| A fixed window | Trivial | No number fits. Flat out, 16 a writer gave 11,300 a second, 64 gave 19,700, and 256 gave 5,500 to 9,300. |
| Additive increase, and a cut on `busy` or a timeout | Well known | It finds the limit by going over it, and the collapse lay just beyond. Not built. |
| A target relative to the lowest delay seen, as in Vegas | No constant to choose | Under lasting overload the lowest delay drifts up, and the window with it. Not built. |
| **As many as were decided in the last 50 ms, plus eight** | It cannot overshoot, since the rate stops rising when the cluster is full. It falls to eight within 50 ms of an outage. | A constant. A cluster whose small writes take over 50 ms when idle gets little more than eight transfers a writer. |

A transfer over 256 KiB counts for less in proportion, so 128 chunks of 4 MB may always be open. Large chunks had never collapsed, and it pays to go on
filling the disks during an election.

## Small chunks share a transfer

We considered a manifest inside the data, with the batch as one large chunk. Instead the offer lists every chunk, and a batch is whatever fits one offer:
about 23 chunks with short IDs, and 4 with the longest. Any copy of the offer still opens the transfer, the simulator still needs no bytes, and past the
receiver nothing knows of batches. A status gives each distinct verdict once, with a bit for each chunk that has it. Answering "mixed" and having the writer
send the chunks again singly would have been simpler, but verdicts differ exactly when keepers are being replaced, which is the worst time for more work.

A chunk waits only while four batches are open, so a lone write goes at once. The price is that a batch goes to the groups of its first ID. A reader with no
majority can no longer guess a chunk's holders from its ID, and has to ask the servers.

## One poll for each server

Once a transfer's data has arrived it sends nothing of its own. If any transfer is overdue at a server, one poll names all that wait there, and the server
sends each writer one status in each turn of its event loop. With 4,000 writes waiting for a log that is away, all nodes together send fewer than 500 control
packets in 1.9 s, and over 50,000 with the defences off (`crates/transfer/tests/network/overload.rs`).

The same run as above, once, with the first version of the window, batches and polls, and before the voters' side was changed:

    95 96 96 96 96 | 0 0 0 | 35 398 143 96 96 96 96 96 96 96 96 96 96 96 96 96

![Goodput against offered load](../runs/plots/overload.svg)

[journal/runs/overload.md](../runs/overload.md) has the figures from a quiet machine. We did not measure the window without the polls. The window alone may well
be enough for this workload.

## Trade-off 7: oldest first, or newest first

Commit a7ab2db has both, and 68e01d9 removes newest first. In it, the queue became a stack while its oldest chunk had waited for 500 ms. These runs are
from the simulator, on two seeds each. Four writers with links of 200 Mb/s offer 60% of what those carry, in chunks of 50 kB unless it says otherwise.

| Trouble | Frames lost, oldest first | Newest first | Longest wait in s, oldest first | Newest first |
|---|---|---|---|---|
| The links crawl for 1.8 s | **380, 4** | 1,441, 1,540 | 2.2, 2.0 | 5.3, 5.5 |
| The links crawl for 4 s | 7,795, 8,708 | **4,371, 3,936** | 4.4, 4.7 | 10.8, 10.4 |
| The same with chunks of 4 MB | 94, 97 | **59, 61** | 4.7, 4.9 | 9.3, 9.3 |
| 120% offered for 12 s | 8,720, 8,719 | **4,735, 4,722** | 2.9, 2.9 | 12.7, 12.7 |
| `catch-up.toml` with links of 100 Mb/s | 60,913, 43,710 | 44,099, 43,412 | 4.6, 4.9 | 8.1, 7.7 |

**Oldest first stays.** Newest first halves the damage when frames are being lost in any case. But it loses frames in trouble that oldest first nearly rides
out, and our number is the rate with *no* frame lost. It also leaves its victims waiting past the default timeout of 10 s, so that late frames become failed
writes. A client that knew the detector's buffer could demote only the frames that are late already, and get the better of both. It does not know that today.

Oldest first has a collapse of its own. If the queue is longer than the callers' timeout, every write is opened just as it is about to be given up, and
the writer is busy but acknowledges nothing. So a write with less time left than a write takes is refused as `busy` without being sent.

## When processors are short

Held to 8 cores, `six-hundred.toml` began at a third of its load and took 8 s to reach all of it. We counted the writers' packets. Each transfer drew 46 statuses and four further
offers. A writer knows little of each of 600 servers, so only 16 KiB went unasked, and a batch of three chunks was sent as a large chunk is: with credit from six members, and a status at
every step. A lone chunk costs five control packets. So batching, which should make a backlog cheaper, at first made it dearer.

A batch now goes unasked, at the pace of its members' shares, unless one of them has just refused. The price is that up to 240 KiB arrive with no credit, for each open batch.

That was not enough with fewer cores. Eight transfers for each of 64 writers were over a second of work, the log fell behind, and servers refused batches that had been sent already.
These runs are from the simulator with no faults, on one machine, with 80 MB/s offered. Its voters have no priority over other threads, as real ones do.

| | 8 cores: MB/s; violations | 6 cores: MB/s in each second | Violations |
|---|---|---|---|
| Before | 38; 35,288 | 10 31 7 0 0 0 0 0 0 0 | 87,578 |
| Batches go unasked | 80; 0 | 27 50 87 55 34 16 15 13 7 17 | 1,212 |
| And the minimum shrinks with the servers' round trip | not run | 27 50 85 51 31 19 29 7 20 0 | 1,267 |
| **Or with the time of the quickest recent writes** | 80; 0 | 29 83 73 61 67 64 74 78 90 82 | 0 |
| The same, on another seed | | 28 70 76 71 51 60 44 59 117 78 | 0 |

The round trip looked like the cleaner signal, as neither a slow disk nor a lost packet lengthens it. But the queue was at the voters, and the servers answered in 10 ms. The quickest
writes show a standing queue wherever it is. They are compared with the quickest ever, so that a cluster that is slow when idle keeps its eight.

## What failed, and wrong guesses

- **A retry budget refilled by progress.** Every question that a timer caused took a token. On a network that loses 20% of its packets the tokens ran out,
  and 2 of 600 drawn cases never cleared their backlog, where the old code cleared all. Now only repeating an *unanswered* question takes a token.
- **Polling only the silent member.** A member counts as silent only if others answer meanwhile, and the others were no longer being asked. The longest
  wait behind a dead server went from 30 to 43 ms up to 76 to 138. Its fellow keepers are now polled with it, which gives 36 to 72.
- **Trusting the transfer to notice a cut.** A writer that is cut off hears nobody, so no member ever counted as silent, and a committed write waited the
  full 2 s for its holders. The simulator found it in 2 of 400 seeds.
- **A new loop, made the same day.** The fix for [retries with dead holders](retries.md) ended the session of a holder that a retry replaced. On one machine
  that never showed. On 40 machines, slow holders were replaced, had to verify their whole disks, and became slower. Capacity fell from about 62,000 a second to 38,000
  in that run, though a voter's disk was also filling. Without the loop it stayed near 70,000.
- **One more loop, found by seed 2388 of 10,000.** Offers were repeated at the pace of the writer's *usual* server. A server that was short of processor time
  got 866 offers a second and 868 pieces of data, each offer of a batch cost it more than a piece, and so it stayed short. We first blamed healing, changed that,
  and the seed did not move by a microsecond. An offer is now repeated no faster than its members answer. The seed went from 1,379 writes acknowledged to all 2,500.
- **Holding all writers back for one large offer.** A server said `busy` until the last chunk that it had refused would fit. An attacker's offers never free
  their memory, so it now does this only when it is waiting for its disk.
- **Statuses were a third of a fast writer's work.** With simulated processors, `larkspur-outage.toml` at an eighth of its size took 10.7 s to catch up. Renewing
  credit when a half is left instead of two thirds gave 8.1 s, a third gave 7.0, and telling of a rising share only after a quarter gave 6.2.

## The rules in detail, as of 0.3.0

### The window of writes, and batches

A chunk that has been started waits in the writer's queue, oldest first, and sends nothing. The writer keeps as many transfers open as were
decided in the last 50 ms, plus eight; one over 256 KiB counts for less in proportion, and makes room for one more while it waits only for the log. When even the quickest small writes take over 150 ms, and over twice as long
as the quickest ever, each counts for up to four. A chunk that has waited until it has less time left than
a write takes is refused as `busy` without being sent.

The window also has a *ceiling*, since any number of writers may share the voters' links and processors. A proof of a majority that comes 150 ms older than usual halves it, and prompt ones raise it again.
Under one write, it spaces the writes out. While a proof is overdue the writer pauses, and sends for only 100 ms in every 1.1 s. Neither rule acts if its last write or most of its open ones were over 256 KiB, or counts the writer's own latest stall.

Writes over 256 KiB also have a *disk window*, which they leave when three keepers have stored them. It holds four, plus as many as are stored in 150 ms, plus a quarter
of the writer's queue, up to as many again. So the disks' queues stay short, they keep working through an election, and a writer that is behind gets a larger part.

A batch is full at 6 ms of the writer's recent rate, between 240 KiB and 4 MiB, and between the chunks that one offer can name and 128.
It grows to 16 MiB only to keep a writer under 640 batches a second, or while that is 25 ms behind, when its rate is also what it is offered. Above 1 MiB, it must cross a port in 3 ms.
Zeros align each chunk of 256 KiB or more to 4 KiB, so that its keepers write it with no copy.
If a batch is over 240 KiB or has over five chunks, or an offer cannot name them, their list follows their bytes. Many different verdicts take several statuses, and the writer polls until it has all.
A chunk shares a transfer if it is at most a quarter of those 6 ms, between 64 KiB and 2 MiB, or half of a batch that has grown.
While fewer than four batches are open, whatever is waiting goes at once, and so do 120 KiB while fewer than sixteen are. Otherwise it goes when a batch is decided, when a batch is full, or after 50 ms. It goes to the groups
of its first ID. The receiver splits it, and each chunk has its own digest, claim, record and verdict. A chunk that is committed but short of copies
leaves its batch for a write of its own, at the end of the queue. So do all the undecided chunks of a write that three keepers had in full and failed for another reason than space,
since one chunk may be the cause.

Eight large writes may wait for credit, or as many as were decided in 12 ms. Each busy lane allows one more, and so does each write that a stalled server holds up.
One batch at a time may pass the large writes that wait for the network or the disks, and gets every second burst. So does the shortest write while none has been decided for 1.5 s.

Once its keepers have all the data, a transfer sends no packets of its own. When it is overdue at a server, one `Poll` asks that server about all of the
writer's transfers. Each server may have only 4 KiB of polls and repeated offers to answer
([why](questions-per-server.md)). Beyond that it gets only a small poll, at most 100 ms after the last. The questions that a client puts to a chunk's holders count too.
A server whose latest answer took over 50 ms gets one question at a time, no more often than it answers ([why](../bugs/transport/bug-questions-crowd-out-writes.md)). It is not silent while it answers any, and offers are not repeated to its groups.

[overload.md](../runs/overload.md) has the figures, and [the journal](overload.md) the reasons.

### A member's states

```
offer ─► Receiving ─(whole, and a keeper)─► Writing ─► Stored ─► Counted ─► Decided
  └──────────────────────────────► Failed(refusal) ◄─────┴──────────┘
```

On a clean path with room, a keeper sends three statuses: the grant, `Stored` and `Decided` ([why](control-traffic.md)). It tells of `Counted` only when asked.
It holds `Writing` back if its disk should be done within three round trips, and for 10 ms more if no offer has marked the end of the data. A new share is told only if the port is full, or if it moves the transfer's end by a round trip.
The writer asks a keeper that has stored the chunk only once the verdict is half as late again as usual.

A transfer ends at a member when it is released, when an offer no longer lists the member, or after
3 s without a packet. What has gone to the disk belongs to the server and the log, and is not touched.
A server that restarted answers the next poll with `Receiving`, and gets the chunk again.

An offer is refused with `Busy` if the chunk does not fit in memory (half of it, for a spare), if the
disk is 750 ms behind, or at 32,768 transfers.
When memory is short, a writer that holds more than an equal share, by beamline or unlimited key and then by address, loses its newest
transfers, unless they are still arriving and will be whole within a second. A transfer gets that second once.

For 750 ms after a chunk has found no room, and while the disk's queue fills over half of the memory, a server is also
busy to any writer that has more than an equal part of that queue. If several beamlines write, it is then busy to all of them.
While several beamlines write, a disk may be twice as far behind for a writer that has nothing in its queue.
None of the disk's limits applies to a beamline that has less than an equal part of the queue.

While several beamlines write to flash, whole chunks wait in the receiver, in the order of fair queueing (`receiver/disk_gate.rs`). The store gets only as many as take
twice their time on an empty disk, plus 1 ms, and nothing is written ahead while it is busy. Each writer's forecast leaves out the chunks that its own would pass.
