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

## A second leader that dies soon after the first

At the full rate, where the rack took the first leader and the second died 0.5 s later, its successor was elected only after 310 ms. We blamed a split vote, since four of five voters had to agree and they now stand within 4 ms of each other.
That was wrong: the term had risen by one. Our next guess is that the second leader was still on trial, since saturated voters make few, large entries, and 256 messages may have taken it longer than it lived.
[A patch](../patches/successors-trial.patch) ends the trial after 32 messages for followers that have known a busy leader. It is not merged, as we have not shown its gain: at a seventh of the rate, two leaders that die
250 ms apart are each replaced in 50 ms with it and without it. With the voters' refitted costs, the same took 100 ms each at the full count of chunks.

[Another](../patches/repeated-pre-votes.patch), for the wrong guess, repeats a refused pre-vote after 25 ms, and lets the better of two candidates stand again after 50. We tried it on five voters of seven whose loops are late at random,
over 60 seeds. With lateness of up to 20 ms the median election fell from 195 to 150 ms. With up to 12, 30 and 45 ms it stayed at 70, 215 and 390. That is too little for two more rules in elections.

## A refusal that came 12 µs late

The changed timing made seed 332, run as a series, refuse two frames after just over 2 s in a minority. A partition had healed for 32 ms, and old pongs then made the majority seem slow for 1.6 s.
A write's wait for such a majority is bounded from its own start. But these frames waited behind a read, and the listing that asks on their behalf had no such bound. Now a question that has waited 200 ms follows the writes' rule.

## What is left

Writes whose keepers use a dead voter still wait 20 to 30 ms. Only a second path for claims would end that.
The first stall of 45 ms or more on a calm, busy cluster now costs an election, where it took 100 ms. No timeout can tell such a stall from a power cut.
Seed 347, run as a series, settles no write for 20 s, with that mend and without it. It was not traced.
