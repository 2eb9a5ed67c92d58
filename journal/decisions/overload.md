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
