# A switch model fast enough for Larkspur

**Problem.** One simulated second of Larkspur is 4.5 million packets of 9,000 bytes, each to six receivers over three
links. The simulator should do that second in a minute, protocol included, so the model gets about 20 s of one core.
It must also be right about queues, or the congestion results mean nothing.

## Options

1. **An event for each packet as it enters and leaves each queue.** The textbook way. Not built: 13 ports, so 117 million
   events a second (arithmetic).
2. **No events: work out the whole path when a packet is sent.** Rejected on paper. A packet that will wait 10 ms in its
   own host would book the receiver's port 10 ms ahead, and block packets that really get there first. Incast, the
   thing we study, would come out wrong.
3. **An event on arrival at each switch; departures by arithmetic.** A queue is only the time at which it will be empty.
   Ports see packets in the order of time. Chosen.

On top of 3, packets sent back to back travel as one item. `examples/model_speed`, three runs each, on a shared machine:

| Packets sent together | Deliveries | Seconds for one simulated second |
|---|---|---|
| 1 | 27.0 million | 8.18, 7.94, 8.80 |
| 7 (one GSO batch) | 3.9 million | 1.69, 1.18, 1.49 |

I expected single packets to miss the budget. They meet it; runs stay because they are five times faster, and because the
relay can then send a run with one system call.

## What it costs in truth

- A switch forwards a run when it has all of it. Seven packets take 5 ms at 100 Mb/s, which would swamp a delay of
  200 µs, so a run is cut wherever it would take over 250 µs. Slow links thus go packet by packet, and they have few.
- Data that is already queued keeps its departure time when a control packet passes it. The data behind pays instead,
  so capacity is exact and a data packet can be early by the control bytes that passed it.
- When a link changes speed, the departures of all that it holds are worked out again. That takes a pass over every event, but is rare.
- Streams are lossless, yet must not own the buffer: 32 reads into one host with windows of 2.5 MB would fill an 8 MiB spine
  and starve every datagram (arithmetic). A segment that finds its queue over half of its threshold waits 1 ms outside
  the buffer, much as TCP backs off.

## A mistake that a test caught

Faults were checked at the last switch (so that cut traffic takes no capacity) and again on arrival. For a partition that is
harmless. A burst of loss grew by the time between the two: two bursts of 2 ms lost 44 packets of 100 µs, not 40. Behind a
queue of 10 ms it would have doubled. Bursts now strike on arrival only.
