# Writing a chunk while it arrives

**Problem.** One write of 4 MiB at a time took 15.6 ms on a disk, and the aim is half of Ceph's 23. Timestamps at each step
showed that a keeper's disk stood idle for more than half of that time, and that the log synced twice for one write.

## The timeline of one write

`flat-out.toml --fabric multicast --transport wide --set writers.count=1 --set writers.in_flight=1`, with a temporary patch that logged the
time at each step. Each figure is the median of one run, in milliseconds from `put`, for the last of the servers to get there. *Before* is the
same binary with this page's changes switched off. The EPYC machine was idle and has the faster disk. The Xeon had other work at a low priority.

| Step | EPYC, before | EPYC, after | Xeon, before | Xeon, after |
|---|---|---|---|---|
| The writer has hashed the chunk | 1.2 | 1.2 | 1.1 | 0.9 |
| The offer has come | 1.6 | 1.6 | 1.5 | 1.2 |
| The first write to any disk begins | 7.3 | **2.5** | 5.5 | **2.0** |
| The last piece has come | 6.0 | 5.8 | 4.4 | 3.8 |
| The bytes are written | 10.2 | 8.2 | 11.0 | 7.7 |
| The segment is synced | 10.5 | 8.6 | 11.5 | 8.0 |
| The journal is synced, and the claim leaves | 11.1 | 9.1 | 12.1 | 8.5 |
| The outcome is back from the log | 12.9 | 10.7 | 14.0 | 9.8 |
| The note is synced | 13.4 | 11.2 | 14.6 | 10.3 |
| `put` returns | 13.7 | 11.5 | 14.9 | 10.6 |
| The reported median, which includes making the bytes | 14.1 | 12.0 | 15.6 | 10.9 |

The Xeon's two runs were minutes apart, and the later was the quieter. Another run beside the first gave 14.1, so judge by the EPYC.
There, in turn and without the timestamps, commit fcad07b gave 16.3 / 14.3 ms and this code 12.4 / 12.7. With two parts in the store at once,
as it is now, it gave 11.1 / 11.9.

On the busy Xeon, in three alternating pairs of 2 s, the final code gave 9.8 / 10.2 / 9.9 ms against fcad07b's 12.3 / 11.5 / 11.7, and cost more CPU for a lone write:
5.8 / 6.1 / 6.3 s/GB against 5.2 / 5.2 / 5.3. Both figures include changes to sending and receiving. One run of `rados bench` there had a mean of 17.9 ms, between
two of ours at 12.7 and 9.8. That is 0.55 to 0.71 of Ceph's wait, so **the aim of a half is missed**.

**What bounds it now.** On the Xeon it is the one disk, which needs 5.4 ms for the three copies. On the EPYC it is the transfer's 4.2 ms, and the disk's tail behind it.
On both, 3 ms go to four fsyncs and the hops between them, and 1.3 to 2 ms pass before the offer has come.

## The design

The receiver hands out a growing *prefix* of the one buffer, and the server turns prefixes into `WriteAhead` jobs. They are hints:
`Keep` still carries the whole chunk, and stores it from the start if anything has gone wrong with them. So a promoted spare, a second disk
and a prefix that was passed over need no code of their own. The other choice, separate parts that must all be written in order, was not built.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Where do parts go? | At the end of a segment that the chunk has to itself. The end moves only when the record is complete. | A reserved range in a shared segment. A dead transfer would leave a gap, in which stale headers mislead compaction and salvage. |
| How does space come back? | When the last handle on the record is dropped. | A job that abandons it, which every way of ending a transfer would have to remember. |
| What keeps an unverified record from counting? | The journal names it last, and its last block is written only once the digest has matched. Salvage checks digests. | Writing the header last, which adds a write to the wait. |
| When is it worth it? | While the disk has under 4 MiB to write. | Always. In a plain C program, eight parts cost 0.55 ms of CPU where one write cost 0.36, and they gain nothing behind a queue. |

**Wrong guess:** that one part at a time, doubling in size, would keep the disk busy. A keeper wrote only two parts before the chunk was whole,
and hashed while its disk waited. Now two jobs are open, and one hashes while the other writes. The runs above favour that by 1 ms, but two pairs
with timestamps did not (12.1 against 12.0, and 11.4 against 10.9), so the gain is not established. The bounds were simplified afterwards, to two jobs for the whole server.

## One log entry for three claims

Three keepers' claims came within 0.3 ms, and took two entries. The third waited for the fsync of the first. The leader now lets a large
chunk's first two claims wait up to 10 ms for a command that decides something. For one write the voters sync 5 times instead of 9 or 10, and the way from
the last claim to its outcome fell from 1.81 to 1.59 ms on the EPYC and from 1.55 to 1.33 on the Xeon. That is less than whole runs differ by: without it,
the medians were 11.7 / 12.9. A rebuilt copy's single claim waits the whole 10 ms.

## Measured, and left out

These figures are from plain C programs on the idle EPYC, with a spin of 0.8 ms in place of hashing 4 MiB. Slashes separate runs.

| 4 MiB hashed, written and synced on ext4 | One thread, ms | Three threads, ms | CPU ms without the spin, one thread |
|---|---|---|---|
| One `pwrite` | 1.83 / 1.63 | 3.56 / 3.07 | 0.10 / 0.08 |
| Four, with hashing between them | 2.07 / 1.95 | 3.75 / 3.83 | 0.20 / 0.19 |
| Four through io_uring, hashing meanwhile | 1.20 / 1.12 | 2.77 / 2.86 | 0.16 / 0.18 |

**io_uring** saves no CPU to speak of. It gains the time of the hashing, which a second job hides too, with no fallback to keep and the same code on the simulated
disk. On tmpfs it costs a fifth more CPU. It was not built into the store.

| 4 MiB written to tmpfs, twelve threads with a file each | CPU ms without the spin |
|---|---|
| New pages, from cold memory | 2.44 / 2.40 |
| The same from memory in the cache | 2.25 / 2.26 |
| After `fallocate`, its cost included | 2.99 / 2.89 |
| Through io_uring | 3.06 / 2.78 |
| Over pages that exist, as in a recycled segment | 1.87 / 1.87 |
| New pages on a tmpfs mounted with `huge=always` | 1.03 / 0.99 |

**tmpfs** is dear because the kernel handles each page of 4 KiB by itself. In a profile of the writing threads, allocating, charging and indexing pages took over three times
as long as copying. Lanes never share a file, so the inode's lock plays no part. Only the mount can change this, so the store does nothing about it.

- **Zeros ahead of the journal** took 0.07 ms off its sync and 0.12 off a note's. That was lost in whole writes (12.3 / 12.0 ms against 12.4 / 12.7), and it doubles the journal's writes.
- **One sync for the bytes and the journal** would save 0.3 ms, but a crash could then leave a journaled copy that looks rotten. It was not built.
- The lane that wrote a large chunk **commits it itself** if the journal is idle, which saves a wake-up. Without that, the medians were 13.1 / 12.5. It stays, unproven.

## Under load

With 16 writes in flight on the idle EPYC, in two rounds of 4 s on disk and 2 s on tmpfs, and with one part at a time:

| | Disk MB/s | p99 ms | CPU s/GB | tmpfs MB/s | CPU s/GB |
|---|---|---|---|---|---|
| Commit fcad07b | 908 / 852 | 125 / 111 | 6.8 / 7.2 | 2231 / 2175 | 8.3 / 8.2 |
| This code | 908 / 888 | 115 / 119 | 7.0 / 7.1 | 2394 / 2231 | 8.2 / 8.4 |
| Without writing ahead | 724 / 1017 | 151 / 104 | 7.7 / 6.0 | 2326 / 2357 | 8.1 / 8.1 |

Writing ahead neither helps nor clearly harms here, and **the aim for CPU, about 4.1 s/GB, is missed**. A profile on the busy Xeon, at 6.1 s/GB, had 2.9 in receiving at six servers,
1.5 at the writers, 0.75 in the keepers' hashing, 0.5 in the store's writes and journal, and 0.5 at the voters. Neither the store nor the voters have a hot function left.
Small chunks kept their figures, in one run each on the busy Xeon: `catch-up.toml` on multicast caught up in 0.82 s, and `six-hundred.toml` lost no frame, with a p99 of 139 ms.

An earlier profile showed that [the allocator had turned huge pages off](../bugs/bugs-found.md#the-allocator-took-huge-pages-away-from-chunk-buffers). Pinning pages for direct writes has since fallen from 2.5% of all CPU to 0.1%.
