# What the fixes between fcecef5 and f7c1d65 cost

Those commits mended lost data, wrong answers and security holes. [Availability](../../docs/operate/availability.md) has the waits that they added.

## Speed

Real processes on the relay, in memory, on a quiet machine of 32 cores. Each figure is the median of three runs, with their range.

| Workload | Figure | fcecef5 | 9da6f20 |
|---|---|---|---|
| `lone-write.toml` | median wait, ms | 2.69 (2.54 to 2.69) | 2.91 (2.74 to 3.14) |
| `catch-up.toml` | median wait, ms | 13.1 (12.6 to 13.6) | 17.7 (14.7 to 19.6) |
| | backlog gone after, s | 0.61 (0.59 to 0.66) | 0.78 (0.73 to 1.09) |
| `failure-at-peak.toml` | p99, ms | 29 (26 to 75) | 28 (26 to 30) |
| | frames lost | 0 | 0 |
| `flat-out.toml`, 12 GB | MB/s | 1,587 (1,297 to 1,755) | 1,637 (1,475 to 1,710) |

The later fixes, receipts among them, were timed in the same way, on a machine whose host was busier:

| Workload | Figure | b1c0774 | 6a909d3 |
|---|---|---|---|
| `lone-write.toml` | median wait, ms | 2.26 (2.25 to 2.38) | 2.67 (2.34 to 2.69) |
| `catch-up.toml` | median wait, ms | 14.2 (13.5 to 15.6) | 14.8 (13.8 to 16.4) |
| | backlog gone after, s | 1.02 (0.65 to 1.59) | 0.72 (0.72 to 1.66) |
| the same, calm, offered 200,000 a second | writes a second | 99,343 (89,231 to 110,650) | 92,413 (75,234 to 94,623) |
| `failure-at-peak.toml` | p99, ms | 24 (23 to 47) | 26 (25 to 27) |
| | frames lost | 0 | 0 |
| `flat-out.toml`, 6 s | MB/s | 1,743 (1,506 to 1,778) | 1,749 (1,668 to 1,861) |

So small writes wait longer, most likely since each now hears from a voter as well as its holders. Large ones show no change. Real disks and real multicast were not compared.

Since then the leader waits for [a round of heartbeats](../bugs/consensus/bug-resumed-leader-forges-entries.md) before it logs a proposal. Three runs of each commit, in turn:

| Workload | Figure | 881a991 | b0b232e |
|---|---|---|---|
| `lone-write.toml` | median wait, ms | 2.50 (2.46 to 2.63) | 2.72 (2.66 to 2.85) |
| `catch-up.toml` | median wait, ms | 15.0 (14.1 to 15.6) | 17.5 (16.9 to 18.0) |
| | backlog gone after, s | 1.23 (1.01 to 1.48) | 0.80 (0.76 to 0.80) |
| the same, calm, offered 200,000 a second | writes a second | 96,299 (93,744 to 97,029) | 89,278 (87,760 to 91,081) |
| `flat-out.toml`, 6 s | MB/s | 1,512 (1,135 to 1,559) | 1,505 (1,430 to 1,608) |

The log's digests, and syncing each count at once, were timed on a busier host. The ranges overlap, and are too wide to show a cost of a few percent:

| Workload | Figure | 97fe7f1 | 4a9d234 |
|---|---|---|---|
| `lone-write.toml` | median wait, ms | 3.16 (2.91 to 3.21) | 3.29 (3.14 to 3.61) |
| the same, on disk | median wait, ms | 5.22 (4.74 to 5.34) | 5.47 (4.23 to 5.55) |
| `catch-up.toml`, on disk | median wait, ms | 51.8 (41.8 to 54.3) | 45.7 (40.9 to 45.7) |
| `catch-up.toml`, calm, offered 200,000 a second | writes a second | 72,580 (67,885 to 79,638) | 75,264 (56,794 to 76,641) |
| `flat-out.toml`, 6 s | MB/s | 1,335 (845 to 1,607) | 1,532 (1,141 to 1,629) |

On four cores of an overloaded machine, the p99 at 10,000 chunks a second did rise between those commits, from 84 to 124 ms to 135 to 217 ms, in three runs of each. The cause was not found.

In the simulator, the large backlog of `lab/sim/tests/overload.rs` clears in 5.1 s against 5.0 (medians of 18 seeds), but in 8.7 s against 6.3 at worst.
A simulated host that is short of processor time carries about 5% less.
Writers [hold back while proofs of a majority come late](../bugs/consensus/bug-77-starved-host-says-no-majority.md), and take some seconds to regain their full window.
While two of a chunk's three holders answer slowly, a writer waits [up to 5.1 s longer](../bugs/transport/bug-slow-holders-are-sent-chunks-again.md) before it replaces one that does not confirm.
If a cut comes while those proofs are late, the writes of its first 1.7 s [can end as `busy`](../bugs/consensus/bug-busy-in-a-slow-minority.md), and not as `no-majority`.

Ports now slow down for [overflow that shows no delay](../bugs/transport/bug-73-congestion-collapse-shallow-buffers.md). Behind such buffers `fanout` sends about 40% fewer bytes, but has lost up to 5.5% of its goodput in the simulator. An earlier form of this lost 17% in one run on the relay, which has not been repeated.
Ports that find [a buffer of a few packets](../bugs/transport/bug-ports-share-an-uplink-unequally.md) all tolerate 10% loss, so writers send more repairs there while the uplink stays full. Behind 8 packets, real processes lost about a tenth of their goodput to that.
Writers [narrow sooner](../bugs/transport/bug-narrow-uplinks-fall-below-unicast.md) behind full uplinks, so fewer writes have spares there.

While a server is dead, a few writers with no rate bound [may send by unicast where multicast was quicker](../bugs/transport/bug-unbounded-writer-floods-its-link.md), and lose up to 40% of their goodput.
Such a writer also tries a few unicasts to learn its link, which can cost a lone one a third of its goodput for some seconds.
A writer that learns of a death only by its surveys [turns to unicast up to 2 s later](../bugs/transport/bug-lost-probe-passes-for-a-dead-server.md).
One that finds a member deaf [stays wary of its own link](../bugs/transport/bug-false-deafness-floods-a-crawling-link.md) for up to a second.
A write that [replaces a keeper whose port crawls](../bugs/transport/bug-crawling-keeper-paces-its-group.md) sends its chunk once more for each stand-in from outside the group.

A receiver with a spool has 94% of the goodput of one without for frames of 4 MB, and 81% for 16 kB ([how that was measured](../bugs/interfaces/bug-41-unspooled-images.md)).
`put` reads and hashes a file twice.
It [refuses a file that is open for writing](../bugs/interfaces/bug-paused-writer.md), and takes at least 2 s if it cannot tell, as over NFS or on overlayfs, however old the file is. The files of a folder share that wait, for which `put` [reads them once more](../bugs/interfaces/bug-mapped-writer-gets-no-wait.md#cost). Python's `upload` waits 2 s for each such file, so call it from several threads. A remote file's second reading [goes past the cache](../bugs/interfaces/bug-cache-hides-a-remote-writer.md).
On overlayfs it also reads the memory maps of all visible processes, up to once for each file.
A large file with no run [has each part pinned by a small chunk, and looked up twice,](../bugs/interfaces/bug-part-retired-during-its-upload.md) at the end of its upload. If the upload dies just then, its parts cannot be freed until its ID holds a file, or is retired in a full cluster.
`drain --wait` [exits 4](../bugs/recovery/bug-drained-before-its-report.md) for a server that has been off since before a recovery or a power cut of all voters.
To move a store off its disk, move the whole data folder as it was at the last stop, or the server [waits for the mount](../bugs/recovery/bug-04-late-mount.md).
Every server keeps about 25 bytes for each disk of the cluster with its map, and saves that at once whenever a store's site changes. It rewrites its lists of mounts at each start.
The tags of an S3 form are kept in a hidden chunk, which older releases ignore.
`ls --missing --expect` [asks for `--pattern`](../bugs/interfaces/bug-36-gaps-in-a-grid.md) whenever another number in the names could be the index.
A receiver whose spool's disk is late [keeps notes in the cluster](../bugs/interfaces/bug-hung-spool-stops-a-receiver.md), as hidden chunks that older releases ignore.
It [leaves lines out of a log that is far behind](../bugs/interfaces/bug-hung-log-stops-a-receiver.md), and [keeps a message in memory until its file is synced](../bugs/interfaces/bug-spool-that-fails-to-sync.md).
In a container, it needs Linux 5.9 to [let go of the detector when it is killed beside a hung disk](../bugs/interfaces/bug-killed-receiver-keeps-its-share.md). On an older kernel it warns there, and must be ended with SIGTERM.
Voters sign for their commits, and holders keep those receipts. That costs the log up to 15% of its greatest rate, and each copy 150 to 300 bytes of the index. In a minority, an older copy with one holder in reach
is read about 2 s later until it has earned one, and the servers of an upgraded cluster look up all their receipts at each start ([the figures](../bugs/security/bug-false-record-for-a-reader.md)).
