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

## The model in detail, as of 0.3.0

### What is modelled

| | |
|---|---|
| Links | Each has its rate in both directions. A host queues 16 MiB in each class before it drops. |
| Buffers | One for each switch. A queue may grow to the size of what is still free, then drops from the tail. |
| `uplinks` | A rack's `uplink_mbit` is divided among so many links. A hash of source and destination pins each flow to one, as ECMP does. A multicast group counts as one destination. |
| `uplink_packets` | Each of those links queues at most so many datagrams, however small. |
| Multicast | Copied at the last switch that can, and admitted or dropped at each port apart. |
| `priority` | Control datagrams and voters' streams pass waiting data, but not the packet on the wire. With `false`, they queue with the data in every switch. |
| `ecn_kib` | Data that joins a longer queue is marked. The model's deliveries carry the mark, but no node reads it yet. |
| `delay_us`, `jitter_us` | Added once, on the last link. Jitter reorders nothing. |
| `loss`, `corrupt`, `duplicate`, `reorder` | Drawn for each packet and receiver. Corruption flips one bit. A reordered packet is late by three packets and up to 0.5 ms. |
| `data_loss` | Further loss that spares control packets. |
| `multicast` | With `false`, no switch delivers any. In a workload, on every fabric, writers are then configured for that. |
| `rates_known` | With `false`, no node is told the rate of its link, as by default in a deployment. It is a key of workloads, not of the relay's file. |
| `mtu` | Larger packets are dropped, never fragmented. |
| `slow_link` | Both directions. A link with no limit counts as 10 Gb/s. |
| `lossy_link` | Only `factor` of the targets' packets pass; with `one_way`, they lose only what they send. A stream that loses one stalls for 10 ms, and if the repeat is lost too, for 200 ms, doubling. |
| `burst_loss` | All that reaches the targets in that exact time. |
| `partition` | Any number at once. With `one_way`, only what the targets send to the rest is lost. |
| Streams | Lossless and ordered, but they take capacity, buffer and delay. Across a fault they go silent, opening and closing too, and then resume. |
| `greedy_streams` | By default a stream keeps about 2 ms queued. With `true`, streams of reads and healing grow their windows until a queue overflows, and then halve them, as Reno does. |

Where it differs from hardware:

- Packets sent back to back travel together for up to 250 µs of a link's time, and each hop waits for the last of them.
- Streams do not suffer random loss, and resume at once after a cut, where TCP would wait out its backoff. A one-way
  cut stalls only the direction that is cut.
- A multicast packet takes buffer in every queue that holds it. Many switches store it once.

### The relay

```toml
listen = "127.0.0.1:7400"   # UDP and TCP
control = "127.0.0.1:7401"  # faults and counters; omit for none
metrics = "127.0.0.1:7402"  # /metrics and /live; omit for none
relays = 1                  # how many share the work
threads = 0                 # of each kind; 0 suits the machine
seed = 1
[fabric]                    # as in a workload
loss = 0.01
```

It needs no privileges. Nodes announce their place and joins twice a second (`wire::relay`; with over four relays,
less often in proportion), so a restarted relay
relearns them; it does not remember faults. It sends only to addresses that have announced themselves, and proxies only
to servers. It holds no keys: whoever reaches `listen` can announce a node, and whoever reaches `control` can cut the
network, so bind both to a network that you trust.

**Several relays** divide the work by sender. A host's link out is whole in its one relay. Switch ports and buffers
are divided evenly, so one sender gets only its relay's part of a receiver's link. Measure congestion with one relay.
