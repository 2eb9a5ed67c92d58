# Small chunks from many slow hosts

**Problem.** `workloads/small-chunks.toml` offers 400,000 chunks of 100 to 200 kB a second. The simulated cluster took them from 16 hosts. From 500 it took 133,000 a second at e084615c,
and the servers' loops had worked for 0.23 to 1.40 s of the run: some were full while others idled.

Simulated figures use the costs of `lab/sim/costs/zen5.toml` unless they say otherwise. All are one seed, and include a cold start, in which each voter spends 0.15 s of its first second on the writers' handshakes.

## Three bounds, one behind the other

| Each on top of the one before | Thousand a second | Bound |
|---|---|---|
| e084615c | 133 | The busiest servers |
| Writers no longer shun ports that have measured their capacity | 239 | All servers, at one chunk a transfer |
| Writers in a crowd fill their batches | 307 | The leader |
| Entries grow within 20 ms, the gap counts writers, and a leader applies as fast as it proposes | 351 | The leader's stream thread, with the servers at 85% |

The rows are the second halves of runs of 0.6, 0.4, 0.8 and 1 s, and longer runs do better, so the steps are rough. From 16 hosts, the last two rows took the same span of a cold start from 351,000 to 399,000.

**The herd.** We suspected ties among trios, and added chance to their costs. That changed nothing. A server that had lately been full reported a capacity of 1 to 2 GB/s, and the others that of their links.
The writers' idea of what a port usually carries came from those, so the former looked slow. The second row left that term out. The cause was found on real processes at the same time, and reports now say what a port carries.

**One chunk a transfer.** A transfer costs a server about 90 µs besides its bytes, and each has 80 µs for a copy. Batches should have grown by themselves, but three rules kept them from it:

- A chunk of 120 kB or more went at once while under 16 batches were open.
- A chunk shared a transfer only if four of its size fitted.
- A writer's demand counted only as far as one port's share, which the crowd had cut to 50 MB/s. So the slower it got, the smaller its batches were.

While servers usually have over eight transfers, none of the three now applies. Making a batch wait 6 ms even when few were open gained nothing (328,000 against 351,000), and neither did doubling its size.

**The leader.** It sends each entry to six followers. A chunk takes 65 bytes if its three claims [meet in one entry](joined-claims.md), and 180 if none do. It took 145, and still takes 133.
A trace of the proposals showed three causes:

- The bound on an entry followed the commits of the last 100 ms, so for 0.2 s the leader made dozens of small entries in which nothing met. Their cost kept the commits low. It now follows those of 20 ms.
- The leader proposed several entries in a turn and applied one, so it fell 20 MB of entries behind (6.6 MB now), and its own servers waited. With 8 kB chunks, mending that alone gave 348,000 against 303,000.
- A full follower forwards in bursts of up to 45 ms of claims, and the leader cuts entries by size, in the middle of a round of those. **This one stays.**

A run of 1.6 s held 349,000 a second in its second half, so **the target of 400,000 is missed**. With the costs that were fitted later, 16 hosts get 424,000 while they catch up,
and 500 hosts get 392,000 in chunks of 8 kB. The runs of 500 hosts at 100 to 200 kB with those costs did not end in the time that they were given.

Twelve drawn cases, six of each family from 1001, gave the same shares and losses with and without the rule for crowds, the short gap and the quicker growth of entries.

## A voter that is behind

A voter keeps about 16,000 IDs of one key's checks waiting, which is 0.3 s of them here. Beyond that it says `busy`, and the writer then asked about each chunk by itself. A refused check is now repeated whole, after 25 ms.
Offered 700,000 chunks of 8 kB a second from 500 hosts, the cluster took 178,000 before and 216,000 after, with the later costs. Its worst 0.3 s rose from 48,000 to 109,000.
**That is still little over half of what it takes when it is offered 400,000.** We did not trace the rest.

## The roofline

By the fitted costs, a follower's core takes 1.24 µs to apply a decision, 0.73 for its share of the claims, outcomes and checks, and 0.15 for turns. That is full at 470,000 a second.
The leader's streams take 1.5 µs at 133 bytes a chunk, and 0.75 if all claims met. So 400,000 a second needs 85% of each voter's core, and a backlog drains slowly.

## Not kept

| Option | Why not |
|---|---|
| Followers forward every millisecond, and the leader cuts an entry every 10 ms | Tried. With 8 kB chunks the leader sent a fifth less, and the rate rose from 393,000 to 400,000. At full size it collapsed after 1.3 s, with a flood of messages at the leader, which led us to the refused checks. It was not run to its end again |
| Chance in the costs of trios | Tried, with no gain |
| The leader holds back a claim until its chunk's other two have come | The log drops a claim whose number is below one that it has seen, so this needs a new command and a new argument for safety. It is the best lead: it would halve the leader's bytes at any skew |
| The leader gives its servers and writers to the followers | The followers' cores are as full as its streams |
| Servers work out their receipts' leaves, and a check's answer is only a placement | Each would save a sixth of the 530 bytes that a chunk's messages take |

## The gap of a flood

`bench-log` keeps 4,096 chunks undecided, so its rate is that over the wait. At 225,000 a second an entry held 1,050 decisions, and each hop of the next commit waited for a voter to apply them.
These are single runs of 3 s on 32 quiet cores, in one sitting.

| | Thousand a second | Decisions an entry |
|---|---|---|
| A gap of 2 ms, and the leader waits half of it more | 225 | 1,050 |
| 1 ms | 242 | 767 |
| **0.5 ms** | 305 | 583 |
| 2 ms, and the leader waits 0.3 ms | 226 | 935 |
| 2 ms, and a worthwhile batch goes at once; the same with 1 ms | 257; 293 | 533; 497 |
| The first row with 16,384 in flight, which shows the processors' bound | 345 | 1,777 |

So the gap now falls to 0.5 ms between 110,000 and 200,000 decisions a second, where an entry is large anyway. It is never under 50 µs for each server and busy writer of a voter.

## Where a real voter's and a small write's time goes

`perf` on the same machine. Both profiles are flat.

| A follower in `bench-log`, at 3.2 µs a decision | Share |
|---|---|
| The rule, its pending claims and its layers of records | 31% |
| Decoding and encoding | 13% |
| Copying and comparing | 11% |
| Hashes for receipts | 4% |
| The allocator | 4% |
| TLS, the kernel and the rest | 37% |

| A write of 4 kB, at 144 µs | µs |
|---|---|
| Servers' loops: 8 in the kernel, and 6 of copying | 40 |
| Stores' writing: 4 of hashing, 9 in tmpfs and the kernel | 23 |
| Stores' journals and indexes | 17 |
| Voters' loops; their disks' threads | 24; 5 |
| The writer: its core, and the threads that make and hash its bytes | 20 |
| Compaction, lanes and the rest | 15 |

No function of any thread has over 5% of a write. Four hashes, three copies into tmpfs and the datagrams need about 35 µs, and the rest is bookkeeping for each of three copies, on five threads.
Half of 131 µs therefore needs one job, claim and record for a batch, which a [series](series.md) has.

The hottest instructions of the rule were loads that waited for a value to be copied through the stack. So joined chunks are now decoded in place, the rule is inlined for them, and a layer's index keeps a part of each fingerprint.

## Results on real processes

32 quiet cores, tmpfs, thin LTO with 16 code units, three alternating runs of 3 s. Medians, with ranges. No run had a violation.

| | 3e015efd | Now | Target |
|---|---|---|---|
| `bench-log`, thousand a second | 177 (171 to 183) | 267 (262 to 293) | 2.5 times: **missed**, at 1.51 |
| The same with the gap of 2 ms | | 232 (232 to 233) | |
| With 16,384 in flight | 229 (209 to 233) | 361 (348 to 391) | |
| Writes of 4 kB, thousand a second | 74 (74 to 76) | 98 (97 to 98) | |
| Their processor time, µs each | 142 (139 to 147) | 144 (140 to 146) | Half: **missed** |

So the short gap gains 15%. With the old gap the ratio is 1.32, where an earlier sitting had 1.27, so the changes to the rule gained 4% at most, which is within the noise.

## The leader's backlog waits in lines

With the costs of a Zen 3 (those of c3218d3d), seed 1 of the load from 500 hosts collapsed to 163,000 a second. A count of each voter's messages and queues for each 100 ms showed a loop:

1. A leader that is behind proposed all that it had, in entries cut by size. A chunk's claims were then in different entries, which kept over nine tenths of their raw size.
2. Sending those made its turns last 50 ms, and it was voted out. Its successor proposed 30 MB of repeated claims in 100 ms, and committed next to nothing.
3. The last claims of parted chunks came after their run's later IDs had left memory. Voters then waited for up to 14,000 reads of the table in 100 ms.

Under overload the three claims come hundreds of milliseconds apart, since each server has a backlog of its own.

Each row is one simulated run of seed 1 with a cold start, and the trials stopped at different times.

| Option | Thousand commits, offered 700,000 chunks of 8 kB a second | Verdict |
|---|---|---|
| c3218d3d | 332 in 1.26 s | |
| 1.5 entries in flight, and [each server's last claims kept back](../patches/cutting-one-queue.patch) from the front of one queue | about 200 a second | Worse. The pipeline ran dry, and the other claims lay far behind that front |
| The same with 4 entries in flight, and a longer lookahead | 467 in 2.06 s | Dropped |
| A line for each server (`placement/src/joined/pool.rs`), and that lookahead, with 4; 6 entries in flight | 632; 634 in 2.06 s | Pending chunks fall from 30,000 to 1,500, and entries to 45% of their raw size |
| As it was kept, but with the old lookahead of two entries | 538 in 2.06 s | The lookahead is now four entries |
| With [checkpoints that grow with the rate](../patches/larger-checkpoints.patch), and lines for any full batch | 363 in 1.26 s | Dropped: `bench-log` fell from 290,000 to 270,000, and from 386,000 to 332,000 with 16,384 in flight |
| Lines only for a queue of two entries or more, and checkpoints as before | 276 in 1.26 s; 309 for seed 2 | |
| **The same, with checkpoints that grow with the pending chunks** | 366 in 1.26 s; 361 for seed 2 | Kept |

Only claims and four commands of clients enter the lines. A first draft sorted every command by its server, and would have let a `Report` pass the `Distrust` that must precede it. Any other command now waits until the lines are empty.
The rule and the stored formats are unchanged.

| 400,000 chunks of 100 to 200 kB a second from 500 hosts: thousand acknowledged a second, from 0.4 to 0.8 s | Seed 1 | Seed 2, which was not tuned on |
|---|---|---|
| c3218d3d | 163, with an election | 320 |
| With the lines, and without the last row above | 402 | 345 |

These spans include catching up with the cold start, and the standby streams' handshakes, which take 15% of each voter. A run of 1.5 s of an earlier draft held about 390,000 commits a second.
**The target of 400,000 is still missed.** Under overload, writers had 224,000 a second acknowledged both before and with the lines alone, and 305,000 with the dropped checkpoints. The kept ones commit as many as those, but their acknowledgements were not counted.

### On real processes

32 Zen 3 cores, tmpfs, no LTO, three alternating runs of 3 s, with no violation. The second column also has changes to the transport, which `bench-log` does not use.

| `bench-log`, thousand a second | Before the lines | 15d0c09e |
|---|---|---|
| 4,096 in flight | 275 (250 to 291) | 269 (252 to 284) |
| 16,384 | 343 (333 to 355) | 356 (327 to 374) |
| 65,536 | 169 (146 to 258) | 212 (178 to 216) |
| Offered 900,000 a second | 199 (192 to 214), and no election | **167 (128 to 230), and one election in each run** |

So **real processes gain nothing that stands out of the noise, and far past the limit the leader is now voted out**. The draft with the dropped checkpoints took 260,000 there against 240,000, with no election, and had one election at 65,536.
We suspect the leader's turn: it may choose six entries in one, each in up to four tries, and the simulator charges nothing for that. One choice a turn is the next thing to try.
A profile of that draft at 65,536 still had most of the rule's time in parted claims, perhaps because the backlog then waits in the followers' logs, which the leader does not count.
