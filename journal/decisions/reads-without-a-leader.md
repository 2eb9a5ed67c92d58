# Reads without a leader

**Problem.** With no leader, each read sent a datagram to every server every 100 ms, or in a large cluster to 24 likely ones, and gave up after
six rounds. That had two faults. It flooded the servers just when the cluster was in trouble: 500 reads a second of absent chunks at 36 servers
make 108,000 questions a second (arithmetic). And it took a lost or late datagram for "no copy", so that during a collapse a read was `unavailable`
with its holder in reach. Small chunks that share a transfer also no longer go to the groups that their own IDs rank, so the likely servers became a poor guess.

| Option | For | Against |
|---|---|---|
| Many IDs in one datagram, and more rounds | no handshakes | silence still proves nothing, so it needs timers and a budget for retries; not built |
| **The voter's own table first** | one message, and right for all but the newest chunks | needs one voter in reach, and may name old holders |
| **Then every server, over streams** | an answer is sure to come, so each server is asked once | a handshake with each server |

A voter's table holds only what is committed, and a holder serves only what it knows to be committed, so neither step can give wrong bytes.

The searching reads form one list, and each server has only a cursor into it. No state is kept for a pair of read and server, and a
slow server is simply asked more slowly. In the unit test, 200 reads of absent chunks among 600 servers take at most 2,400 requests.

**A wrong first version** asked all servers as soon as the voter had said "not in my table", or had taken 200 ms. With 600 servers on 8 cores, a voter often takes
that long, and four readers would then open 2,400 streams. We did not prove that this caused [the one collapse that we saw](slow-is-not-dead.md), but it is
the kind of loop that we had set out to remove. While a majority is in reach, the search now waits 5 ms for each server of the cluster.

**The price.** If some server is out of reach, `unavailable` takes about 2 s more, since that server might be a slow holder.
