# The holders tell the writer, by datagram

**Problem.** An acknowledgement needs the log's decision. It must also wait until the connected holders
have durably noted that decision, or a holder cut off a moment later could not serve the chunk. Settled
on paper; the numbers are arithmetic for 64 writers, 600 servers and 10,000 writes a second.

| Option | Streams | Through the voters, for each write |
|---|---|---|
| Each writer has a stream to each server | 38,400 | 3 claims, 3 to 5 outcomes |
| Holders tell their voter, and a voter tells the writer | 664 | also 3 notes, their forwarding, and 1 acknowledgement |
| **Holders tell the writer in the transfer's status datagrams** | 664 | 3 claims, 3 to 5 outcomes |

**Choice.** The last. It adds nothing to the log's load, and the writer learns directly which holder is
silent. Lost datagrams are covered by polling, which the transfer needs anyway.

**Silent or slow?** A fixed timeout for the notes would break the promise for a connected holder with a
slow disk, or stall every write for a dead one. So the writer asks: a holder that answers "expecting" is
waited for, up to 2 s, and one that misses 8 questions in a row (120 ms) is not. Questions are counted
instead of time, because a writer that was itself paused would otherwise give up on healthy holders.

**Cost.** Three fsyncs in a row for each write: the chunk, the log, the note.
