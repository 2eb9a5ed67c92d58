# Moving the copies of whole chunks

## The problem

Writers prefer three racks, but take any three servers rather than lose a frame. On f7c1d65 nothing spread those copies again. A stress run
with six racks left 0.1 to 2% of chunks on two, and 41% after a long cut. `scripts/repro/placement/copies-stay-in-one-rack` put all three in one rack, `status`
said `healthy`, and that rack's outage hid the chunk. And after growth the full servers took no writes, so the new ones carried all ingest.

Both need what the rule did not allow: a claim that replaces a holder in good standing.

## Whose place the new copy takes

These were compared by reasoning. Only the last was built (80b38beb).

| Option | Why not |
|---|---|
| Any claim that adds a rack replaces a crowded holder | Old logs have such claims, answered `Surplus`, and would replay differently. It cannot level space, which the log does not know |
| The claim names the holder | Any server's key could then have sound copies freed |
| `Suspect`, as for retries | Whoever claims first gets the place, in any rack, and in any later generation |
| Mark the full server as draining for a while | It then takes no writes, and all its chunks count as to be moved |
| **The leader logs `Move`: generation, from, to** | It costs the log one small command a move. Servers need no change |

The fetch, the claim, the bounds for each server and the yielding to ingest are those of healing and draining.

## Why it comes to rest

A move for racks raises a chunk's count of racks, and no move lowers it. A move for room spends budgets that were drawn up once, from the servers' reports. Those lag
behind the moves, since a freed copy counts only once compaction would pay, so steering by them would overshoot. New budgets need a new gap of 20 points for 30 s.

A cluster that is far from full is not levelled. Writers choose by load, so all its servers take writes anyway, and retiring old runs levels it for nothing.

## Finding the chunks

Not with the survey: a table may have a hundred million chunks on two racks, and moves may take days, while the survey must restart at each fence. The balancer has a pass of its own, which waits
for room in its queue. It queues whole records, so a move needs no lookup; the generation makes a stale one harmless.

A new leader must count again before it may say `healthy`, which on ten billion records takes over half an hour (arithmetic, at 21 s for 100 million). Flagging crowded commits in the rule would have changed the
replay of old logs. So the leader logs `Spread`, and the rule watches only from the first of those.

## Voters

Seats already moved to emptier racks after 30 s (`seats_spread_over_racks_again_when_the_racks_are_back`), and that is unchanged. A server that the leader's cluster file does not list draws no seat, since it could name any rack.

## Results

| Run | Result |
|---|---|
| 500 chunks in one rack and 500 in two, with queues of 192 | 1,500 moves, the fewest possible, and no advice afterwards |
| Simulator: one, two and three racks, under writes and reads | Exactly the moves needed; none with one rack |
| Simulator: six full servers, and six more at 30 s | All twelve have room at 67 s, and take writes |
| Simulator: 12 servers at 2.5 Gb/s take 480 MB/s, and 1.2 to 1.4 GB moves after a rack was full for 4 s; two seeds | No frame lost. The p99 wait is 55 and 59 ms before, 79 and 81 ms while copies move, and 73 and 81 ms in the run's last 2 s |
| The outside check's `one-rack` and `growth-when-full`, each with a power cut during the moves; one run each | Every promise held |
| The exhaustive model, with moves beside restarts, wipes, rollbacks, rot, fences and suspects | No move or good claim costs a sound copy |

## Left open

- A rack much smaller than the other two draws a copy of every chunk, until it has 2% free.
- A server gives up about 160 copies a second (arithmetic), because it confirms 64 freed copies a heartbeat. Levelling small chunks is therefore slow.
- A retry may be acknowledged with a holder whose copy has just moved. The checker's *synced-when-acked* does not excuse that, though no seed has shown it.
- Counts beyond the queues' 49,152 chunks are estimates until the next pass.

## The rules in detail, as of 0.3.0

When nothing waits to be rebuilt or drained, the leader moves sound copies, in this order:

| Need | A copy moves | Until |
|---|---|---|
| A second rack, then a third | from the fuller of the holders that share a rack, to a server in another with over 2% free | the chunk is in three racks, or in all that have a server which is neither fenced nor draining |
| Room | from a server that has for 30 s had under 20% free, under half the cluster's mean, and 20 points less than some other; never into fewer racks | that server has the mean free |

It logs a `Move` and advises the new server, which fetches and claims as in healing, and gives way to ingest in the same way. The old copy is freed only
after that claim has replaced it. A chunk stays put for 5 s after its record changes, and while any holder is silent.
Each leader counts the chunks' racks in one pass over the table, and again when a server changes its rack or the number of wanted racks changes.
