# A witness carries a Stream V1 series to the next receiver

## The problem

Once a name lasted only as long as its connection, every restart of a receiver beside an armed detector cut the series in two. The guide of 3e015efd had promised that the next receiver carries it on.

The stream cannot tell that case from a restart of the detector that no receiver saw: the two give the same bytes. They differ only in whether the detector's socket stood throughout.

## Options

| Option | Against |
|---|---|
| Join if the next image follows on from the last | A restarted detector can send just that. `test_images_join_no_series_from_before_a_restart_that_no_receiver_saw` does |
| Join, and mark the series `resumed`, as before | Readers that ignore the mark get a mixture, and a whole series is never complete |
| Compare TCP's timestamps | They show the boot of a kernel, or of a forwarder's, and not that of the detector's program |
| Leave a connection in systemd's store of descriptors | It needs systemd, and ZeroMQ drops an unfinished handshake after 30 s |
| Leave a process with a finished handshake | The detector deals it images, so it is a receiver that has not stopped |
| **Leave a process with a chain of unfinished handshakes** | A process outlasts the stop by up to 5 minutes, and the unit needs `KillMode=process` |

Only the last was built, in crates/ingest/src/witness.rs. ZeroMQ sends its signature at once, and its version only when it has the peer's signature. So an unfinished handshake
can be tested once, end to end and through any forwarder, and is dealt nothing.

Each link of the chain is opened first, and the one before it is tested afterwards. The receiver's own connection is tested by the ping with which it leaves. The next receiver
has the witness test its link between the detector's greeting and its own READY. No step rests on a clock: a link that fails or is late gives parts, as before.

The series goes on only if the first message is the image after the last, or the `end`. Any other shows that messages went elsewhere. The name travels over an abstract Unix socket, so a slow or dead spool does not matter.

## Limits

- *Wrong guess:* that no ZeroMQ deals messages to an unfinished handshake. Up to 4.3.2 all do, so those [get no witness](receiver-keeps-its-connections.md).
- A kill leaves no witness, and neither does a receiver with `--shared`. Their series are stored in parts.
- The witness shows that the socket stood. A detector that counts from 1 again without closing it, and then drops the header and exactly the images that the old series has, all within those 5 minutes, gets two series joined.
  A receiver that never stopped would join them too, if the detector dropped the same messages.
- The simulation draws the naming, with a witness that ends with its detector. The chain is tested on real processes, by `scripts/repro/interfaces/restarted-receiver-splits-a-v1-series`. No test runs systemd.
