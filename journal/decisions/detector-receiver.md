# The detector's receiver

## The problem

Nothing connected chunkcast to a detector. A DECTRIS detector pushes each message once, to one of its receivers, and cannot wait.

## What is stored

We store each CBOR message whole, under an ID that follows from the message alone. Storing only the compressed pixels would let the plain HDF5
export read them, but it drops each image's times and all channels but one, and a bug in our parser would then lose data. As it is, the receiver
reads five fields, and anything that it cannot read is kept too.

Completeness is read from the cluster's listing. A receiver's own counts cannot say it: with several receivers each sees only a share, and
`end` goes to just one of them.

## Stream V1

V1 is a detector's default. A test with 20 images gave 63 loose `malformed` pieces and exit 0, because each ZeroMQ part was taken for a message.

| Option | Against |
|---|---|
| Leave the detector at the first V1 message | ZeroMQ has by then taken up to 16 more messages and a socket's buffer, which are lost |
| Convert to V2 | A bug in the conversion would lose data. V1's LZ4 has another framing, and its settings vary with the firmware |
| **Keep the parts together, as a CBOR array** | One more copy of each image. Readers translate instead |

The hard part is the name. V1 has only a series number, which starts again with the detector, and only one receiver gets the header.

| Name | Detector restarts | Several receivers |
|---|---|---|
| The number (built first) | The new series collides with an old one, and neither can be exported | Works |
| A generation, found in the cluster | Works, unless the cluster is away | An image can overtake its header, and fill a gap in the older series unseen |
| **An ID made up at the header; the number with `--shared`** | Works | Without the option, the series is stored in parts |

The last fails at the first test series rather than weeks later, and its parts can be joined, since nothing is mixed.

## What an export refuses

The stream has no directions for its axes or for the detector, and firmware may add fields. Writing a guess gives a file that DIALS imports and
that is wrong, so each doubt is a refusal that names the option which settles it. Warning about unknown fields was the other choice, but
exports run in scripts, where nobody reads warnings. V1's settings are the exception: dozens are harmless and they vary with the firmware.

The translation and the beam centre state one thing twice, and agree only for one way of mounting the detector. Comparing them is how a V2 export
learns that the mounting is not the usual one. A wrong guess along the way: a full chain of axes does not suit one image, for which DIALS takes the
innermost axis as the scan's.

## Which ZeroMQ

| Crate | For | Against |
|---|---|---|
| `zeromq` 0.7 | Pure Rust, on Tokio | From its source: a PULL socket never reconnects, does not report a lost peer, and has no TCP keepalive |
| **`zmq` 0.10** | It builds libzmq, which has all three | A C++ compiler, and a longer first build |

A receiver that stays silent for ever after its detector restarts is the worst failure that it could have, so we took libzmq.

That build turned out to have [no keepalive](../bugs/interfaces/bug-receiver-is-deaf-after-a-detectors-power-cut.md) and no monotonic clock. libzmq also cannot leave a peer without dropping what is on the way,
nor say between which two messages a connection broke. So the receiver now reads ZMTP 3 itself, in the hundred lines of `crates/ingest/src/zmtp.rs`. The tests' detectors are libzmq.

## When to spool

| Option | Against |
|---|---|
| Every message, before it is sent | The local disk then limits the rate, even when all is well |
| Only when a write has failed | A write can take its whole timeout to fail, and a crash loses all of those 10 s |
| Give the write up after a second, and spool | A cluster that is merely slow has its work thrown away, and gets it again |
| **After a second, while the write goes on; and at once when memory is full** | A slow message is written locally for nothing |

The second and the 2 s below have since become [50 ms and 10 ms](../bugs/interfaces/bug-41-unspooled-images.md).

These were chosen by argument; only the last was built. Each message is one file, synced in the background every 2 s. Syncing each before the next
is read would tie the detector to the disk's fsync. A checksum in the file's name keeps a torn file from being sent as a frame, which would hold its ID for ever.

## What was measured

- With three of five voters killed for 30 s in mid-series, and the receiver then killed too, all 620 images arrived:
  `CHUNKCAST_OUTAGE_S=30 scripts/test-python -k outage`. CI runs it with 2 s.
- For the simulator's series, `nxcheck -a NXmx` finds no error and 7 warnings. DIALS imports one sweep of 20 images, with the
  beam centre at (2049.38, 2163.62) and a distance of 237.159 mm, as the detector said.
- DIALS 3.26 gave the expected beam centre, distance, detector normal, rotation axis, oscillation and last image for 15 made-up series: among them
  V1, reverse rotations, single images, a phi scan at chi 30, two_theta 30 and a detector upside down. Of a two_theta scan it reads the first angle only,
  and it rejects two axes that turn at once.
- Goodput, from `python/bench/goodput.py --kinds ingest no-spool`, with twelve servers in memory. The machine was busy, so these runs show only that the receiver
  is level with the Rust client. It also keeps more writes in flight than that benchmark's Rust writer does.

| MB/s, median and worst of three | Rust writer | Receiver | With `--spool-gb 0` |
|---|---|---|---|
| 4 MB frames | 741, 646 | 729, 582 | 842, 716 |
| 16 kB frames | 267, 258 | 326, 256 | 343, 270 |
