# A window of questions for each server

All figures are from the simulator, with seeds 1 to 4 for each shape.

## The problem

One seed in some tens of thousands said `no-majority` while three voters' links were slow. We made a scenario of it
(`lab/sim/tests/slow_voters.rs`): three of five voters fall to 2 Mb/s for 5 s, behind 4 MiB of buffer. It was no rarity. With eight writers on five
servers, every run refused about 9,000 calls and lost its leader.

Our first guess was that the proofs of a majority waited behind data, and should get the switches' priority. They had it already. We then counted the bytes of each kind
of packet for one slow port, which can take 250 kB a second:

| Sent to it or to its groups with priority, early in the fault | kB a second |
|---|---|
| Offers after the first of their transfer | 690 |
| First offers | 60 |
| Polls | 54 |
| The voters' streams | 16 |

A writer timed its repeats by its *usual* server, and its retry budget was refilled by the servers that did answer. So nothing related what it sent to one
server to what that server could take. It was the loop of [overload](overload.md) once more, in which waiting makes work, but for a single port.

## The options

| Option | |
|---|---|
| A third priority class for the voters | It is the only one that holds for any number of writers. But it asks more of every switch, and the repeats would still starve the port's data. Not built. |
| Offers in the data's class | Credit for every new transfer would wait behind other writers' data, and offers would be dropped with it. Not built. |
| No multicast to a group with a late member | A dead server looks the same, and in a small cluster it is in every group. One failure would triple the writer's bytes. Not built. |
| **Polls and repeats are clocked by each server's answers** | Chosen. |

A writer may have 4 KiB of polls and repeated offers on their way to one server. Every answer echoes the time of the question, so it shows that all earlier ones
have arrived or are lost. While the window is full, a small poll goes at most 100 ms after the last, and a repeat that would reach that server by multicast goes to the other members by unicast.

That uncovered a second loop. A slow server was judged silent, and its transfers were started afresh elsewhere. Its next stale answer made it usable again, so it got
new transfers, and was judged silent again. First offers and releases then filled the port. Now a silent server stays out of use until no question to it is overdue.
A server that wakes from a freeze answers the newest question at once, so it loses nothing by this.

| Of 36 runs, with 5, 8 or 18 servers and 3 to 8 writers | Said `no-majority` | Had an election |
|---|---|---|
| Before | 16 | 18 |
| With the window | 4 | 3 |
| And no return before the server has caught up | 0 | 0 |

**Our first version broke something else.** When servers are added, the groups change, and members of open transfers stop hearing the group's address. They used to fall
silent and be replaced. Now they answered the repeats that came by unicast, but never got a repair. In the workload of seed 230710, the median of the longest write rose from 2.4 to 8 s.
So a member that lacks data, with no repair on its way, is asked only through the group. That costs some of the gain: with 12 writers, 5 runs of 20 say `no-majority` where one did.

## What remains

The bound is for each writer. With 16 writers one run of eight still said `no-majority`, and with 32 or 64 writers 12 of 16 did. Each then has about 60 kbit/s
of the slow link, or less. We tried a window of a single offer for a server whose answers take over 100 ms, and 16 of those 24 runs failed where 13 had. The queue is built in the first
half-second, before any answer is late, and by first offers, which the window does not hold back.

At commit b6e2517, no run of 20 with 12 writers said it, and 11 of 20 with 32 did. Spacing a transfer's repeats by the last delay of any member whose window is full made that 10 of 20, so we
left it out. No bound that each writer keeps by itself seems able to hold for any number of writers. The next thing to try is a class of their own for the voters' streams, or the data's class for repeated offers.

Writers now [hold back while proofs come late](../bugs/consensus/bug-76-no-majority-behind-slow-voters.md), which is a signal that they all share.
