# Sealing datagrams, and refusing replays without trusting clocks

**Problem.** A chunk is sent once to six servers, so there is no pairwise session to hang keys and sequence numbers on. A replayed
offer would have six servers answer, and a replayed transfer would have three of them write. Yet a first write should need no
handshake with each of 600 servers, and a wrong clock must not stop anything.

## The key

| Option | Why not, or why |
|---|---|
| One key for the whole cluster | Any reader could forge an acknowledgement to any writer. |
| A signature on each packet | 10 Gb/s at MTU 1500 is 830,000 packets a second, or 1.2 µs each (arithmetic). Signatures take tens of µs. |
| A key per group, handed out over TLS | State to distribute, and a minority with no voter could not be asked anything. |
| **A key per client, which servers derive from a master** | No state and no exchange. The price: a stolen server key forges every datagram. |

The seal was GMAC ([now AEGIS](ingest-bottlenecks.md)) and not encryption, which the design does not ask for. It measured 160 to 310 ns a packet at MTU 1500 and 490 to 700 ns at
9000. Encryption was not measured. GMAC fails completely if a nonce repeats, and many processes share `writer.key`, so each endpoint derives its own subkey
from 96 random bits. With 64 bits, ten million command-line runs would collide with a chance of 3 in a million (arithmetic).

Counts are kept for each destination, so that a receiver's window is not spent on packets that went elsewhere. Data and control are counted
apart: a switch lets control overtake a 4 MiB queue, which is 2,800 packets (arithmetic). A sender that forgets a destination starts it again from its total
of all packets, which no count can have passed.

## What a window cannot know

A window is empty after a restart, and after its sender was evicted. These were weighed on paper; only the last was built.

| Option | Cost |
|---|---|
| Trust a sender at first sight | Every recording works once more after each restart, and without end for someone who can churn the table. |
| Refuse stamps that are far from the local clock | One wrong clock stops a detector. |
| Challenge every new sender | Needs no clock, but each first contact loses or holds packets for a round trip: 38,400 pairs at 64 × 600, and every `put`. |
| Save windows to disk | An fsync on the packet path, and a wiped disk forgets anyway. |
| **Stamps as a shortcut, and a challenge when they look wrong** | Free when clocks agree; one lost datagram when they do not. |

The receiver keeps a *horizon*: when it started, or last heard from a sender that it has since forgotten. A new window takes only later stamps.
An open window consults no clock. In the tests, clocks an hour off either way cost one datagram, and 10,000 replays over 10 s at a restarted node draw fewer than 20 queries and nothing else.

The shortcut leaves a gap as wide as the sender's clock is ahead; `docs/operate/security.md` states it. Challenging everyone would close it. We keep it
because the log already settles late duplicates, so the gap costs at most that much traffic, once.

**A wrong guess.** We meant to use the header's stamp for the transfer protocol's queueing delay too. But that must be the writer core's own
`now`, which starts at zero and is virtual in the simulator, while this must be near the calendar. Each got its own field, for 4 more bytes.

## The rules in detail, as of 0.3.0

| A recorded datagram is sent | What stops it |
|---|---|
| Again | A window of counts for each sender, destination and class: 2,048 for control, and 16,384 for data. A fast flow's grows to cover 0.1 s, up to a million counts, within 8 MiB for all flows. Older ones count as lost. |
| To another node, or back to its sender | The sealed destination is not that node, nor a group of it. |
| After the receiver restarted, or forgot the sender | Each datagram is stamped with its sender's clock. A new window takes only stamps from after the restart or the forgetting. |

Clocks need not agree. If a stamp looks too old, or more than a second ahead, the receiver drops the datagram and asks the sender
for its clock, in an exchange that names both processes. A wrong clock thus costs a retransmission at first contact.

That query, of 124 bytes, is the only answer that a stale replay draws. A receiver sends each sender about ten at first and then
one a second, and at most 2,000 a second in all.

**What remains.**

- If a sender's clock is *d* ahead of a receiver's, what it sent in the last *d* before that receiver restarted or forgot it can be accepted
  once more. A receiver forgets after five idle minutes or more, or when it tracks 12,288 senders and flows.
- A datagram that a node never received can be delivered late, once, as the network itself might.
- A forgotten sender's clock query is answered once more.

No promise rests on any of this. To the protocol each is a late duplicate, and the log settles those.
