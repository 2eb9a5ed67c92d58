# What a byte costs on its way in

**Problem.** One writer and one server stopped near 8 GB/s on a Zen 5, against an aim of 10. About 24 cores were busy, so the bound was the CPU time of all
nodes together. Nine fast transfers in ten were narrowed, a bound writer missed its bound, and chunks of 32 MB got 62% of the rate at 4 MB.

**Result.** A byte costs about a tenth less, and **10 GB/s is still missed**. A bound writer gets 93% of 30 Gb/s, six wide.

**Method.** `chunkcast bench --fabric multicast` for about 2 s, with `disk.discard` unless said, so those figures are **not durable**. Both machines have 32 virtual cores on hosts with other
tenants. The Zen 5's builds had no LTO, and on it the same build varied by a fifth within two minutes. Slashes separate runs. A star marks one that `bench` called
[void](../bugs/laboratory/bug-a-pause-voids-a-discarding-run.md); it did more work than the others.

## The ceilings on a Zen 5

The builds ran in turn. *After* also has that day's changes to the voters, which saved about 0.1 s/GB. Each cell has GB/s, then CPU s/GB.

| | bdf74079 | After | Narrowed, after |
|---|---|---|---|
| ceiling-writer.toml | 7.4\*; 3.28 | 6.7; 2.99 | 94% |
| With 96 in flight, not 32 | 5.8\* / 7.3; 3.72 / 3.29 | 7.0 / 8.3\* / 7.6 / 6.9\*; 3.40 / 3.11 / 3.06 / 3.59 | 92 to 97% |
| The same, bound to 100 Gb/s | | 7.9; 2.96 | 97% |
| The same with `--transport wide` | 5.5\*; 4.85 | 6.4; 4.08 | 0 |
| ceiling-server.toml, which has no spares | | 7.1; 2.62 | |
| With 96 in flight | 7.7\* / 8.3\*; 3.12 / 3.04 | 6.4\* / 9.1\* / 8.1\* / 8.2; 3.03 / 2.72 / 2.86 / 2.73 | |
| The same at MTU 1500 | | 5.9; 3.39 | |
| flat-out.toml paced to 500 MB/s | 0.5; 6.17 | 0.5; 5.24 | 0 |

With 3 GB kept in new pages of tmpfs and read back, the writer gave 3.6 GB/s and the server 1.8, with no violation. Those runs lasted 0.5 s, and show only that the bytes are right.
On the Zen 3, 96 writes in flight gave 5.1 / 4.9 / 5.0 GB/s where 32 gave 4.2 / 4.3 / 4.4.

## The profile beside the roofline

CPU s/GB of payload in the run that gave 7.6 GB/s. A floor is for one thread on an idle machine, with the bytes in its cache, except where they must go to memory.

| Work | Times | Measured | Floor | Why it is more |
|---|---|---|---|---|
| BLAKE3 | 4 | 0.58 | 0.36 | From memory, on shared cores. Alone, 24 threads take 0.124 each |
| MACs | 4 | 0.20 | 0.08 | The writer's is the first read from memory, 0.09 |
| The writer's kernel: zeroing pages, and copying | 1 | 0.08 | 0.23 with the next row | |
| The same: route, bridge, three sockets, freeing | 1 | 0.36 | | 22 µs for each 62 kB, in no one function. A real card would spare the writer most of it |
| The servers' kernels copy | 3 | 0.32 | 0.33 | |
| Our copy to memory | 3 | 0.16 | 0.08 | The memory's bandwidth. Alone, 24 threads take 0.11 each |
| The servers' turns: waking, system calls, statuses, the core | | 0.58 | 0.12 | That is the cores' budget. Waking and switching are 0.11, and no other function has over 0.02 |
| The store's jobs and journal | | 0.29 | | Up to four jobs for each copy |
| Voters | | 0.23 | | |
| The writer's loop, and its lanes' own work | | 0.14 | 0.04 | |
| Making the test's bytes, and the rest | | 0.12 | | |
| **All** | | **3.06** | **1.24** | |

At 24 cores, 10 GB/s needs 2.4. The bytes alone take 1.7, and 24 threads cannot have the floors of one, since they share the memory. So the other 1.35 would have to halve.
With a machine each, a server would need 5 cores for 10 GB/s, and a writer 9. On the Zen 3, which lacks AVX-512, BLAKE3 alone is 42% of all time.

## Each change alone

| Change | Commit | Gain |
|---|---|---|
| Our own AVX-512 code for BLAKE3's leaves | fc358e2f | The four hashes fell from 0.71 to 0.58 s/GB, on four cores |
| AEGIS-128X4 for 128X2 | 60f0596b | The four MACs fell from about 0.23 to 0.16 s/GB on the Zen 5. **They rose by 0.05 on the Zen 3** |
| The core hears of up to four runs as one, and a read stays within 256 KiB | 23a1be73 | Not above the noise. An idle server has about 3 MiB less |
| Lanes share a bound writer's room | c4e5cd89 | See below |
| Two jobs for each very large chunk that is written ahead | 5829f23e | 32 MB on the Zen 3's tmpfs: 2.29 / 2.14 / 2.09 GB/s against 1.43 / 1.87 / 1.75 |
| Parts of 1 MiB, not 2, at high rates | 44c7b0de | flat-out.toml on that tmpfs: 2.55 / 2.79 / 2.93 GB/s against 2.52 / 2.56 / 2.57. It costs the ceilings about 0.05 s/GB |
| The heap is trimmed every 10 s | 2d3a80ee | See below |

**BLAKE3**, in s/GB on one thread, without the parents in our rows:

| | From the cache | From memory |
|---|---|---|
| The library | 0.117 | 0.150 to 0.186 |
| One vector, prefetching between rounds | 0.108 | 0.113 to 0.122 |
| Two vectors | 0.080 to 0.129 | 0.14 to 0.24 |
| **Two vectors, prefetching** | 0.082 to 0.133 | 0.101 to 0.136 |

Prefetching is most of the gain. Rotating by shuffles, prefetching further ahead, and prefetching only to the second cache gained nothing. No Intel processor was tried.

**Chunks of 32 MB** were still at 61 to 62% of 4 MB, which had become faster too, before the last two changes to them: smaller parts, and hashing on eight threads. Those were not measured on tmpfs.
With discard the Zen 5 then gave 4.1 GB/s six wide, against 6.7 narrowed. Four chunks are in flight, and one lane sends each at 1 to 2 GB/s, which is over half of its wait.
Only [striping a transfer](one-writes-timeline.md#striping) would lift that.

**Idle memory**, 24 s after a mixed load with reads, on four cores: 36 MiB where it was 55, and 45 to 47 with a voter where it was 63 to 68. The aim of 32 is missed. Of those, 23 to 26 MiB are
the program's own file. Purging at once, with `MIMALLOC_PURGE_DELAY=0`, gave 34 and 43, but every reused page would fault.

## A bound writer

At 30 Gb/s, tokens and the lanes' backlog may come to 4.4 MB together. Each lane could take 2 MiB, so two or three lanes held all of it, and tokens were lost while cores stood idle.
Now the busy lanes share half of it equally. Payload as a part of the bound, of which 97% is the most:

| | Before | After |
|---|---|---|
| Zen 5, 30 Gb/s | 60% | 93 / 94% |
| Zen 3, 30 Gb/s | 68 / 83 / 85% | 90 / 89 / 54% |
| Zen 3, 20 Gb/s | 82 / 80 / 85% | 92 / 92 / 59% |
| Zen 5 with 17 other busy threads, 30 Gb/s | 89% | 78% |

In the Zen 3's last turn, its cores waited 70 s for the host's. So the last row and that turn suggest that shallower lanes bear stalls worse. By the bridge's counters, no run passed 0.98 of the promise.

## When to narrow

A server used to ask for narrow transfers once receiving took a fifth of one thread. Now it does so only if its machine is also 60% busy, by the kernel's count of runnable threads (671db91c).
At 3.5 GB/s on the Zen 5, no transfer is narrowed; before, half were at 2.2 GB/s. The ceilings still narrow, since they fill the machine.

**Wrong guess:** that only servers can be short. With that rule alone, a simulated writer bound to 100 Gb/s fell from over 85% of its bound to 73%, on idle servers. Narrowing at half of a server's
loop did not help. The *writer's* loop was 81% busy, with statuses from six members whose sockets were small. So a writer also narrows when statuses take a fifth of its loop, and it then reaches 92%.

## What failed, and what was not built

- **Longer naps** while a fast chunk is far from whole (7b9f4562, removed by 437bb231). Six servers took 80 turns for each chunk at 500 MB/s. With the naps the Zen 3 took 7.14 / 7.23 / 6.50 s/GB, and
  without them 7.27 / 7.22 / 6.64. Four busy Zen 5 cores showed 8%, and 32 none.
- **Calling a receiving lane at once:** 2.52 / 2.57 / 2.76 GB/s on tmpfs against 2.52 / 2.56 / 2.57.
- **Copying each piece straight after its MAC**, with AVX-512: 0.091 against 0.108 s/GB on 24 threads in a loop, which is 2% of all. `rep movsb` took 0.186.
- **A cheap spare was not built.** One costs about 0.3 s/GB on the Zen 5 and 0.7 on the Zen 3. Putting off its MAC would save a tenth of that. Most would go only if its bytes stayed in the kernel,
  which must then sort packets by role. A socket filter counts each packet that it turns away as a UDP error. A port for each trio of keepers takes 40 sockets and new rules in firewalls.
  Either way, a spare that reads nothing cannot clock its writer.
