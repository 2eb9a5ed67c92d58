# A receiver keeps its connections, and says little on them

## The problem

An independent test of 0.3.0 found five ways in which the receiver lost images, from 149 of 400 to 500 of 600. Four came from what it did to the link of its own accord: it hung up, it opened
a tether, and it pinged. The fifth came from its silence toward an older ZeroMQ. The simulation had passed, since its model had one ZeroMQ and one kind of cut.

## What libzmq does

Read in `stream_engine.cpp` of 4.2.0, 4.3.2 and 4.3.5, and tried with a plain socket against conda-forge's 4.1.4, 4.2.5 and 4.3.2.

| Release | Greets as | Deals messages | A ping | 5,000 pongs |
|---|---|---|---|---|
| 4.1 | 3.0 | from `accept` | is ignored | **wedge the socket:** the connection no longer sees a close, and the next one's message was lost |
| 4.2 | 3.0 | from `accept` | gets a pong without its number | are harmless |
| 4.3.2 | 3.0 | from `accept` | gets its pong | are harmless |
| 4.3.3 and later | 3.1 | after the handshake | gets its pong | are harmless |

A heartbeat's timeout begins only when the engine writes the ping. A pong passes the queue, and is written together with the next message if there is one.

## The rule

1. The receiver closes no connection that TCP still has, except to leave in a pause, or when the peer breaks the protocol.
2. It opens no connection that can be dealt messages, unless it reads and stores them.
3. While it is behind it sends only signs of life, and only to a sender that has or may have heartbeats.

## Options

**Noticing a dead connection.**

| Option | Outcome |
|---|---|
| Hang up after knocks and an estimate of the detector's backoff, as 0.3.0 did | Lost 500 of 600 twice. Each estimate has a fault that it does not see |
| Wait for TCP alone | Never ends if a firewall has forgotten the connection, and takes up to 120 s if a byte was under way |
| A second connection whenever a ping has no answer | Rejected on paper. A path that drops large packets then splits a lone V1 series, and the second connection is as stuck as the first |
| **A second connection when TCP hears nothing, while five knocks in a row are answered** | The detector that lost power in mid-image is noticed after 6 s, where it took 52 s |

A forwarder needs no hang-up: a ping makes it send, its own TCP gets the reset, and it closes. So idle pings are now repeated. If they get no answer for 300 s, a second connection is opened all the same.
If the first one answers after all, a lone V1 receiver leaves the second in a pause. The other receivers keep both.

**Knocking.** The old knock held back TCP's last ACK, which the kernel sends anyway after 200 ms. A receiver that was paused in a knock would have been dealt messages there. A socket filter now drops
the answer, and `SO_MEMINFO` counts the drop.

**Heartbeats of a sender that greets as 3.0.** The report proposed to show life to all of them "if 4.0 and 4.1 bear it". The table shows that 4.1 does not. A bound of 900 signs would cover three
minutes of a stall. One ping in the same write as READY tells the releases apart, and no sender can have finished before it. It also gives 4.3.0 to 4.3.2 the safe way of leaving.

**A sender that has closed.** Its close is behind its messages, so the receiver reads up to 32 MiB ahead before a sign of life, and sends none if it finds the close. That mends the case of a receiver that was
merely held up, with heartbeats or without. In a stall it only moves the window. `--no-heartbeats` closes it for a sender that has none.
Reading ahead at growing intervals would show without a setting that there are none, but needs a bound on the sender's buffer, and up to 200 MB. It was not built.

**A socket that lingers.** Comparing headers was rejected, since only one receiver gets the header. A lingering socket always has a message to send with its pong, so a pong with nothing behind it is a proof
that it is open. Such a proof needs a receiver that keeps up, so shared receivers look for new peers every second, and do not wait for a series.

## What it costs

- A series of a lone V1 receiver that is stopped in its course is stored in parts, if the detector has ZeroMQ 4.3.2 or earlier.
- A shared V1 receiver that has not caught up once since a peer connected stores its part apart. Each shared receiver lists the announcements once a second.
- A receiver that is behind holds up to 32 MiB more, which a kill loses with the detector's queue.
- A stop waits its 240 s if a connection was replaced in the last 20 minutes and got no reset.

## What is left

- Without numbered pongs (4.0 to 4.2), a path that drops only large packets looks like a pause. So a stop there waits for the series' end, for up to 240 s even beside an armed detector. That leaves a fault that hides
  a whole series from its header on. A socket that lingers behind such a path looks idle, too. The simulation excuses the first, and does not draw the second. The same holds for 4.3.2 until its first pong.
- A sender with heartbeats that closes while its receiver is stalled, and any sender that closes during a fault of the network, can still get a byte.
- Two detectors that have one private address, on different hosts, pass for one unless their receivers have `--detector`. Adding the host's name would part the receivers of one detector.

`python/tests/test_receiver_link.py` has a test that is expected to fail for each of the first two.

## Tests

The simulation draws the four releases, both kernels' buffers, paths that drop large packets, paused machines, firewalls that forget and sockets that linger. `scripts/receiver-faults` draws faults for the real libraries.

With development builds, seeds 100 to 149 stored all 450 images exactly once on each of 4.1.4, 4.3.2 and 4.3.5. One run on 4.3.2 stored a V1 series in two parts. The faults last up to 14 s, the heartbeats' timeout outlasts them, and none stalls the cluster.
In a first try, one run hung in the script itself: the receiver had left in a true pause, and the script started the next only after a send that waited for it.
