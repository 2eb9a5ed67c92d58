# Failing over in tens of milliseconds

## The problem

In national-lab.toml goodput fell to nearly nothing for 0.2 s when a rack lost power, and again when the leader did. Writers have 0.5 s of buffer.
We traced each write's stages in the same cluster at a seventh of the rate (100 writers, 58 GB/s), which takes 25 s to simulate. All figures here are simulated, from one seed.

- **A rack.** It held a voter. A fifth of the servers were attached to that, so half of all writes had a keeper whose claim went nowhere. Those servers moved after 50 to 90 ms:
  10 ms without answers, then a ping whose timeout is 20 ms for each 64 servers.
- **The leader.** The next was elected after 111 ms, and the backlog took 40 ms more.
- **A holder that died after the commit** was asked eight times. The second transfer then waited until 200 ms after the first.

We had expected the writers' windows to be the cause, filled by writes to the dead rack. They were not: the queue's p99 stayed at 10 ms.

## Options

| | |
|---|---|
| Lower the fixed timeouts | Not built. They are what keeps starved hosts from electing and moving all the time. |
| Send each claim through two voters | Not built. It doubles the work of the voters' loops, which are the bottleneck at that rate. |
| **Let each timeout follow the worst lateness of the last 30 s** | Chosen. A calm cluster gets short timeouts, and one stall restores the old ones. |

- A node whose answers are overdue gives the ping four times its slowest recent pong, and 8 ms at least (`links/src/attachment/slowest_pong.rs`).
- A busy leader is due every 20 ms. A follower that has heard such leaders 256 times stands after six times their worst lateness, and 25 ms at least.
  A stall of a whole machine would now outlast that. So a follower that finds the lease over listens for 10 ms more, counted from when it is awake.
- A holder that the transfers have found silent is given up after one unanswered question, and the pause between rounds does not count the first transfer.

None of these touches safety. A needless election or move costs repeated claims, and a holder that is wrongly given up costs a copy.

## Measured

| | Before | After |
|---|---|---|
| The rack: goodput is under half for | 80 ms | 40 ms |
| The leader: the next is elected after | 111 ms | 50 ms |
| The leader: goodput is back after | 140 ms | 60 ms |
| p99 and longest wait of that run, with [racks suspected as a whole](spares-and-dead-racks.md) | 150, 258 ms | 81, 104 ms |
| Facility case 1014, whose longest wait is a dead holder's | 252 ms | 100 ms, and 80 after later changes |

The three changes were measured together. Each row but the fourth depends mainly on one of them.

## What is left

Writes whose keepers use a dead voter still wait 20 to 30 ms. Only a second path for claims would end that.
The first stall of 45 ms or more on a calm, busy cluster now costs an election, where it took 100 ms. No timeout can tell such a stall from a power cut.
