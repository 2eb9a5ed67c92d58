# Following the bottleneck of flat-out ingest

flat-out.toml on the multicast fabric, six wide unless said. *Busy* is a 32-core machine at a load of 70 to 160. *Quiet* is an idle one of
the same size with an older processor (no AVX-512). Most steps were measured once, and several at a time, so which change
brought which gain is a reading of the profiles. [journal/runs/performance.md](../runs/performance.md) has the final figures.

| Commit | Quiet: tmpfs MB/s | by default | read-back | disk MB/s | disk CPU s/GB | one write, ms |
|---|---|---|---|---|---|---|
| `baseline` | 1393 | | 1832 | 463 | 10.4 | 24.0 |
| 4f9a81f, step 1 | 1376 / 1469 / 1440 | 1370 / 1499 | 1914 to 2074 | 577 / 593 / 586 | 9.3 / 8.9 / 8.7 | 21.3 / 18.9 |
| e822a1c, steps 2 to 5 | 1602 | 2332 | 2729 | 766 (p99 354 ms) | 7.6 | 15.4 |
| 0f35d5c, step 6 | 2002 / 2038 / 1840 | 2324 / 1929 / 2315 | 2415 to 2910 | 913 / 1040 / 981 | 7.1 / 7.2 / 6.6 | 15.7 / 17.5 / 17.5 |

1. **A late process looked like a full switch.** Busy, the baseline gave 357 / 372 / 585 MB/s on tmpfs. A packet's delay ran from the
   writer's poll to the receiver's read, so it held both hosts' scheduling. A higher threshold would blind us to shallow buffers. Instead
   the header says how late the writer was, the kernel says when the packet came, and both are taken off. Busy: 682 / 1290 / 531, and later
   604 / 377. **Wrong guess:** that this was the main bottleneck. Quiet, it changed nothing on tmpfs, and the busy runs scatter too much to size the gain.
   An offer's own wait is not taken off, so a transfer whose offer was read late underrates queues by up to 2 ms.
2. **Small pages.** A direct write pinned a thousand pages, and the device takes 254 pieces a request. Chunks of 2 MiB and more
   are now in huge pages. We had taken fio's figure for the disk's limit, and Ceph and step 1 both sat at a third of it. It was not the limit.
3. **Readers faulted their memory in**, and copied it as the buffer doubled: `memmove` was 30% of the reader's thread, with page faults
   on top. Reserving what a reply's head promises would let a peer cost memory without sending bytes, so buffers are used again instead.
4. **Sends were not full**: six jumbo pieces where seven fit. One writer went from 833 / 912 to 1015 MB/s. At MTU 1500 it went from
   919 / 861 to 719, in one run that we cannot explain; step 6 gave 900 to 967. Reads of bulk data shrank from 2 MiB to 256 KiB, to stay in the cache.
   In the simulator, writer-bound.toml, slow-receiver.toml and collapse.toml kept their goodput within 1%. Over five seeds
   collapse.toml lost 369 frames before and 372 after.
5. **Every server's network thread was 91% busy**, half of it for spare copies. A second thread would add CPU and a hand-over. Narrowing avoids
   the work, but it looked only at ports. A server now reports as load the part of the time for which its socket is behind (`Strain`).
   In one run since, it narrowed 90% of transfers and was 5% *slower* than wide; we did not find why.
6. **GMAC was 34% of that thread**, as AWS-LC has no wide code for it without AVX-512. Nanoseconds for a datagram, best of 200 rounds, on the busy machine:

   | Bytes | GMAC | GMAC, AVX-512 masked | AEGIS-128L | **AEGIS-128X2** |
   |---|---|---|---|---|
   | 150 | 138 | 148 | 66 | 93 |
   | 1456 | 238 | 337 | 160 | 143 |
   | 8956 | 662 | 1343 | 693 | 390 |

   Seals fell from 1.2 to 0.26 CPU s/GB at the servers. **Wrong guess:** that all of this would show. CPU on disk fell by about 0.6, on tmpfs
   not at all, and one writer gained 2% where we had reckoned on 17%. The copies, which wait for memory, are what is left.

## A second thread for a writer: built, and removed

Commit 3eff9aa has it, and 3f64c81 removes it. In a turn with more than 256 KiB of data, which a rate bound never releases, the driver numbered
and copied the packets, and a second thread sealed and sent them in that order, with at most 16 batches waiting. Alternate runs of 2 s on tmpfs,
on the newer processor (AVX-512), with every core taken by simulations at low priority (load 65 to 85):

| | One thread | Two | Means |
|---|---|---|---|
| One writer, MTU 9000, MB/s | 1423 / 1295 / 1325 / 1191 / 1208 | 1365 / 1437 / 1272 / 1264 / 1113 | level |
| One writer, MTU 1500, MB/s | 1099 / 867 / 965 / 934 / 928 | 1124 / 1169 / 951 / 1091 / 1060 | +13% |
| Four writers, MB/s | 2017 / 1980 / 2231 / 2044 | 1964 / 1918 / 2022 / 1778 | -7% |
| Four writers, CPU s/GB | 5.8 / 6.1 / 6.4 / 6.7 | 6.4 / 6.5 / 6.5 / 7.2 | +7% |
| One write at a time, median ms | 14.8 | 14.3 | one run each |

It still misses 1250 MB/s at MTU 1500, and four writers were slower in every pair, so one thread stays. **It has not run on a quiet machine**,
where a hand-over need not wait for a core, and it may win there.

- **Wrong guess:** that about half of the thread's work could be taken off it. One thread does everything in about 0.75 s/GB at MTU 9000 (arithmetic from its goodput). Sealing
  and the system calls alone kept the second thread for 0.59 to 0.69 s/GB. They must stay in order, so this design ends at 1.45 to 1.7 GB/s (arithmetic).
- **First version:** the driver sealed, and added the last batch's wait to the lateness. At MTU 9000 it gave 850 / 775 against one thread's
  1269 / 1121. At MTU 1500 it gave 1007 / 1356 against 853 / 847.
- **Wrong guess:** that a better forecast of the wait would cure that. With one from the bytes ahead, MTU 9000 gave 898 / 747 against 1373.
  Sealing on the sending thread makes the lateness exact, and gave 886 / 856 against 1037 / 780. All of these had 3 or 4 batches waiting at most.
  Going from 4 to 16 gave 1009 and 1144, once each. These runs scatter too much to say which change closed the gap.

## Not tried

- Sealing only headers and leaving payloads to the digest: one flipped bit would cost a whole chunk.
- Receiving straight into the chunk: the kernel delivers runs with headers in between, for a transfer that is not known until they are read. ([Measured since](receive-path.md), and no cheaper.)
- Sending different transfers from different threads. Receivers and the writer's `Egress` rely on one order for all of a writer's data. ([Built since](sending-lanes.md).)
- Hashing and writing a chunk while it arrives, which [came later](writing-while-arriving.md).
