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

## The rules in detail, as of 0.3.0

1. `Locate` goes to the voter. `Located(None)`, which needs a current majority, is the only source of
   `not-found`.
2. `Read` goes to the holder that owes this client the fewest bytes. If it refuses, or its stream is
   silent for 40 ms plus twice the time that such a chunk usually takes, the next is asked too. A `Ping`
   goes ahead of a read of 256 KiB or more on an idle stream, and must be answered as soon as a voter's.
   The 40 ms grow, up to 1 s, while small replies take longer and still come first. Only a holder that is idle, or has replied meanwhile, is asked as well; for a small read, so is one that owes only large replies.
   A smaller read that would wait 40 ms behind such replies takes a stream of its own.
   A holder that has the bytes but no verdict says `Undecided`. The reader gets a voter's receipt, shows that, and asks again with `ReadCommitted`.
   While only a silent holder is left, those that refused are asked again. After any refusal but `busy` the voter
   is asked again too, so that a silent holder cannot hide that the chunk was moved or retired.
3. If all three fail, the read starts over after a pause of 5 to 400 ms, until its timeout.
4. The client verifies the bytes. If they are wrong it reads again, three times in all, and asks that holder last.

A range is asked for with `ReadSlice`. The reply is a *slice*: the leaves of 1 KiB that the range touches in BLAKE3's tree, and the at most 32 hashes
that lead from them to the record's digest.

Reads of 256 KiB or more wait while holders owe a window of bytes: what came in the last 50 ms, within 64 and 512 MiB. A holder gets
one more stream for each 500 MB/s that it gives, up to 16, while all that it has are busy.

At both ends, the event loop does the TLS of up to 400 MB/s of replies, and of 256 KiB at once. Past that it lends the stream to a *stream lane*,
which gives it back within 10 ms of the last bulk reply. A process has up to one lane for every two cores, and at most 16. They start on demand and end
after 2 s with no stream. A server's lanes run at a lower priority than its writes. A lane that stalls or dies looks like silent or broken streams.

After 700 ms with no leader, or 1.5 s with no answer, the client sends `Lookup` to its voter, which answers from its own table with no
majority's word. If that leads to no bytes, it sends `Lookup` to the servers too, over streams, and once the majority is lost to every voter in reach. Each server is asked once for each read, with
up to 128 IDs in a request and at most ten requests a second. While a majority is in reach, this waits 5 ms for each server of the cluster, and up to 1.7 s more if voters have lately answered late.
A server's answer counts if another node agrees, or in a minority with a [receipt](../../docs/internals/security.md#receipts). The read is `unavailable` when the majority is lost and every server has answered or been silent for 2 s, or `busy` if a voter's answer or the client itself has lately been over 400 ms late. A `locate` answered this way
says `confirmed: false`. A read that runs out of time because voters or holders are overloaded says `busy`.
