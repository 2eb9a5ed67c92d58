# Stream lanes

**Problem.** A reader, and a server's reads, stopped at 1 to 1.4 GB/s with most cores idle. A profile showed all TLS on the event loop, which in a server also runs ingest. The aim was 8 GB/s.

**Options.** Only the last was built.

| Option | Against |
|---|---|
| TLS in the kernel | Our kernels lack the module, and the cipher would still run on the calling thread. |
| Every stream on a thread of its own, or always on a lane | Two more wake-ups for each small message, and threads in an idle server. |
| **The event loop lends a stream to a lane while it carries bulk** | A connection changes threads, so what was sent meanwhile must travel with it. |

One stream is still one thread's work, so a reader opens more streams to a holder as its rate grows. [Reads without a leader](reads-without-a-leader.md#the-rules-in-detail-as-of-030) has the rules.

## What each change gained

`ceiling-reader.toml` and `ceiling-server-reads.toml`, for 3.5 s on tmpfs, on 32 virtual EPYC cores **without AVX-512 or VAES**. Slashes separate runs.
The code is that of `bc48d5e3`, with switches that were not kept.

| MB/s | One reader | One server |
|---|---|---|
| Before | 950 / 828 / 904 | 1,068 / 996 / 1,042 |
| Lanes alone: one stream a holder, a window of 64 MiB, four threads reading the disk | 5,426 | 3,910 |
| **All** | **6,030 / 6,370 / 6,098** | **5,780 / 5,788 / 5,760** |
| All but the growing window | 5,696 | |
| All but eight threads reading the disk | | 5,338 |
| All but `SO_RCVLOWAT`, by which a lane wakes for 256 KiB and not for each packet | 5,894 | 5,288 |
| All, with CUBIC in place of the host's BBR | 6,280 | 5,688 |
| All, beside 400 MB/s of ingest, which lost no frame | 5,642 | 5,038 |

Beside those reads, the p99 of an acknowledgement was 54 and 72 ms.

**What bounds it.** That machine gives about 25 cores' worth, and both ends had them all, at 4.1 s/GB. BLAKE3 took 29%, of which a third is the benchmark's own check. AES-GCM took 16%, and copies 21%.
On four Zen 5 cores the whole path cost 2.0 to 2.3 s/GB, so 8 GB/s takes 16 to 18 of them, by arithmetic.

**Left out.**

- *CUBIC.* We guessed that BBR's pacing timers held reads back. They take 5% of a profile, but the rate did not move.
- *A record layer of our own*, with the keys from rustls. It could save a part of the 6 to 9% that go to `memmove`, and we would have to keep nonces and key updates right ourselves.

## Files

One thread hashed a whole file, wrote it, and then waited for all of it to be synced. Since `5e5570fb` the parts' tasks pass the hash along, and the disk starts on each part at once.
For 1 GiB on four busy cores that also ran the servers, `get` to tmpfs gave 940 / 856 / 854 MB/s before, 476 / 643 / 650 with lanes alone, and 1,009 / 1,105 / 1,184 with both.
The one thread that writes to the page cache bounds it there, at 0.8 s/GB.

On the 32 cores without AVX-512, with the data path's other changes too:

| MB/s | Before | After | With eight parts in flight, not four |
|---|---|---|---|
| Python's `get` of 4 MB: 16 threads; one | 949; 422 | 3,136; 396 | |
| Python's `get` of 1 GiB | 476 / 477 | 642 / 662 | 875 / 875 |
| `get` of 1 GiB to tmpfs | 989 / 998 | 1,010 / 1,023 | 1,514 / 1,462 |
| The same to a disk | 824 / 888 | 1,112 / 1,049 | |
| S3 GET of 1 GiB: one; four at once | 922; 1,564 | 1,034; 3,176 | 1,594; 4,324 |

So with cores to spare, the four parts in flight bound one file first. Eight would cost the gateway five of the twelve downloads that fit its memory.

**Unexplained:** there, Python's median for 8 kB rose from 669 µs to 934 / 924. On four busy cores, `bench` gave 1.15 / 1.20 / 1.50 ms before and 1.22 / 1.21 / 1.45 after.
